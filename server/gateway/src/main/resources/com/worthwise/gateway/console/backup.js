// The state of the continuous backup.
import {
  createBadge,
  createElement,
  createFacts,
  formatBytes,
  formatDuration,
  getElement,
  updateChildren,
} from "./view.js";

// The threshold of the alert WorthwiseBackupLagging.
const MAX_LAG_MILLIS = 300_000;

/** Returns "failing", "foreign" or "behind", or null if the backup works or is disabled. */
export function findBackupProblem({ state, lag_ms }) {
  if (state === "failing" || state === "foreign") {
    return state;
  }
  return state !== "disabled" && lag_ms > MAX_LAG_MILLIS ? "behind" : null;
}

/** `backup` is null if its status is unknown. */
export function renderBackup(backup) {
  if (backup === null || backup.state === "disabled") {
    const [label, text] = backup
      ? ["disabled", "Set backup.url to start one."]
      : ["unknown", "The controller did not report it."];
    updateChildren(getElement("backup"), createBadge("warning", label), createElement("p", "muted", text));
    return;
  }
  const problem = findBackupProblem(backup);
  const severity = problem ? "bad" : backup.state === "running" ? "good" : "warning";
  const isRestorable = backup.newest_time !== null;
  const facts = createFacts({
    State: createBadge(severity, problem ?? backup.state),
    Cause: backup.detail || undefined,
    Location: backup.url,
    Restorable: isRestorable
      ? createElement("span", "stacked", backup.oldest_time, createElement("span", "", ` to ${backup.newest_time}`))
      : backup.state === "failing"
        ? "unknown"
        : "nothing yet",
    Lag: `${formatDuration(backup.lag_ms)}, vectors ${formatDuration(backup.vector_lag_ms)}`,
    Size: formatBytes(backup.size_bytes),
  });
  updateChildren(getElement("backup"), facts);
}
