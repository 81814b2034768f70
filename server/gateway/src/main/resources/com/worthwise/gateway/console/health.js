// The problems that the gateway lists. The console derives none itself.
import { createBadge, createElement, getElement, updateChildren } from "./view.js";

/** Returns "bad", "warning" or "good" for the `severity` of a problem, which is null without one. */
export function classifySeverity(severity) {
  return { critical: "bad", warning: "warning" }[severity] ?? "good";
}

/** `problems` are all problems of the cluster. */
export function renderHealth(problems) {
  const severitiesBySummary = new Map(problems.map(({ summary, severity }) => [summary, classifySeverity(severity)]));
  const badges = [...severitiesBySummary].map(([summary, severity]) => createBadge(severity, summary));
  updateChildren(getElement("health"), ...(badges.length > 0 ? badges : [createBadge("good", "Healthy")]));
  renderProblemDetails(problems);
}

export function renderProblemDetails(problems) {
  const items = problems.map(({ summary, detail }) =>
    createElement("li", "", createElement("b", "", summary), `: ${detail}`),
  );
  updateChildren(getElement("problems"), ...items);
  getElement("problems").hidden = items.length === 0;
}
