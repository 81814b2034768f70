import { isDeepStrictEqual } from "node:util";
import type { ProbeName } from "../record.js";
import type { Check } from "./check.js";

/** Returns the check that each result of `probe` equals its expected value. */
export function createComparisonCheck(probe: ProbeName): Check {
  return (history, report) => {
    for (const comparison of history.getNotes("comparison").filter((note) => note.probe === probe)) {
      const { subject, expected, actual } = comparison;
      const message = `${subject}: ${JSON.stringify(actual)}, expected ${JSON.stringify(expected)}`;
      report.assertThat(isDeepStrictEqual(actual, expected), comparison, message);
    }
  };
}
