import type { History } from "../history.js";

/** Collects the assertions of one check. */
export class Report {
  assertionCount = 0;
  readonly violations: string[] = [];

  /** Counts an assertion about the event at `event.line`, and keeps `message` if `condition` is false. */
  assertThat(condition: boolean, event: { line: number }, message: string): void {
    this.assertionCount++;
    if (!condition) this.violations.push(`line ${event.line}: ${message}`);
  }
}

export type Check = (history: History, report: Report) => void;

/** Stands for the whole record in a violation that concerns no single event. */
export const WHOLE_RECORD = { line: 0 };
