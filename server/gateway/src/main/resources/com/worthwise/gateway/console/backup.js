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

/** `backup` is null if its status is unknown. `problems` are those of the cluster. */
export function renderBackup(backup, problems) {
  if (backup === null || backup.state === "disabled") {
    const [label, text] = backup
      ? ["disabled", "Set backup.url to start one."]
      : ["unknown", "The controller did not report it."];
    updateChildren(getElement("backup"), createBadge("warning", label), createElement("p", "muted", text));
    return;
  }
  const isFailing = backup.state === "failing" || backup.state === "foreign";
  const isBehind = !isFailing && problems.some(({ kind }) => kind === "backup_lagging");
  const severity = isFailing || isBehind ? "bad" : backup.state === "running" ? "good" : "warning";
  const isRestorable = backup.newest_time !== null;
  const facts = createFacts({
    State: createBadge(severity, isBehind ? "behind" : backup.state),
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
