// Measures startup times and stalls for the audit record.

const createEmptyTotals = () => ({ startup_s: 0, stall_count: 0, stall_s: 0 });

export class PlaybackReport {
  #totals = createEmptyTotals();
  /** @type {{field: "startup_s" | "stall_s", startTime: number} | undefined} */
  #wait;

  /** Ends the previous wait. @param {"startup_s" | "stall_s"} field */
  startWait(field) {
    this.endWait();
    this.#wait = { field, startTime: performance.now() };
    if (field === "stall_s") this.#totals.stall_count += 1;
  }

  endWait() {
    if (this.#wait) this.#totals[this.#wait.field] += this.getWaitSeconds() ?? 0;
    this.#wait = undefined;
  }

  /** Ends a wait without counting it. */
  cancelWait() {
    this.#wait = undefined;
  }

  /** Undefined unless the viewer waits. */
  getWaitSeconds() {
    return this.#wait && (performance.now() - this.#wait.startTime) / 1000;
  }

  /** The totals since the previous call, or undefined if all are 0. */
  takeTotals() {
    const totals = this.#totals;
    this.#totals = createEmptyTotals();
    return Object.values(totals).some(Boolean) ? totals : undefined;
  }
}
