# A controller whose HTTP threads did not run released live viewers

- **Finder:** a model's experiment, after a soak on overloaded cores had lost 39 streams.
- **Symptom:** The controllers' HTTP threads got no CPU time for 14 s (`SCHED_IDLE` beside 40 busy loops). A client sent a heartbeat every 3 s. Its stream
  was released as vanished, and its next call got 404.
- **Cause:** The leader restarts its vanish timeouts when it falls behind, but only the delayed thread itself reported a delay. The core thread kept running.
- **Fix:** A server has a thread that posts a check to each event loop every 0.5 s, and reports an overload for as long as one has waited for 1 s. The same
  experiment then kept the stream.
- **Test:** `BlockedLoopTest`.
- **Cost:** One thread for each listening port; its CPU time was not measured. Vanished viewers keep their reservations while an HTTP thread is that late.

That soak's loss is not explained by this. With 60 busy loops beside both whole controllers for 16 s, none of 599 streams was released, although 268 paused.
With 30 beside a whole cluster, 67 were, some of them deliberately silent; its load generator was 8.6 s late, and no controller can tell such viewers from vanished ones.
