# A pause during a startup rewound the position

- **Finder:** the model tester of the recorded histories.
- **Symptom:** After a pause without a position in the startup of a resume, frames arrived over 2 s late.
- **Cause:** The stream clock was stored as the playout position, although it precedes that during a startup.
- **Fix:** A pause stores at least the clock at which the plan's startup ends. A replan during the startup lost that clock, so its
  reservation now carries it on in `stopped_clock_us`. A suspension uses it too.
- **Test:** `StockPlayerPlanTest.APauseDuringAStartupKeepsThePlayoutPosition`;
  `ContinuationTest.APauseAfterAReplanDuringAStartupKeepsThePlayoutPosition`.
- **Cost:** None.
