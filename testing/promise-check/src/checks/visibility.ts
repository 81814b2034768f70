/** Reference implementation of the `principals` and `filter` rules of a search. */
import type { Attributes, Condition, Scalar, SearchRequest } from "../record.js";

export function matchesPrincipals(search: SearchRequest, readers: string[]): boolean {
  return (search.principals ?? ["*"]).some((principal) => readers.includes(principal));
}

export function matchesFilter(search: SearchRequest, attributes: Attributes): boolean {
  return Object.entries(search.filter ?? {}).every(([name, condition]) =>
    [attributes[name] ?? []].flat().some((value) => matchesCondition(value, condition)),
  );
}

function matchesCondition(value: Scalar, condition: Condition): boolean {
  if (Array.isArray(condition)) return condition.includes(value);
  if (typeof condition !== "object") return condition === value;
  return Object.entries(condition).every(([operator, bound]) => {
    if (typeof bound !== typeof value) return false;
    const order =
      typeof bound === "number" ? Number(value) - bound : Buffer.compare(Buffer.from(`${value}`), Buffer.from(bound));
    return { gt: order > 0, gte: order >= 0, lt: order < 0, lte: order <= 0 }[operator];
  });
}
