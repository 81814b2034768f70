/** Reference implementation of the `principals` and `filter` rules of a search. */
import type { Attributes, Bounds, Condition, Filter, Scalar, SearchRequest } from "../record.js";

export function matchesPrincipals(search: SearchRequest, readers: string[]): boolean {
  return (search.principals ?? ["*"]).some((principal) => readers.includes(principal));
}

export function matchesFilter(filter: Filter | undefined, attributes: Attributes): boolean {
  return Object.entries(filter ?? {}).every(([name, member]) => {
    if (name === "$not") return !matchesFilter(member as Filter, attributes);
    if (name === "$and") return (member as Filter[]).every((each) => matchesFilter(each, attributes));
    if (name === "$or") return (member as Filter[]).some((each) => matchesFilter(each, attributes));
    if (typeof member === "object" && "exists" in member) return member.exists === name in attributes;
    return [attributes[name] ?? []].flat().some((value) => matchesCondition(value, member as Condition));
  });
}

function matchesCondition(value: Scalar, condition: Condition): boolean {
  if (Array.isArray(condition)) return condition.includes(value);
  if (typeof condition !== "object") return condition === value;
  if ("prefix" in condition) return typeof value === "string" && value.startsWith(condition.prefix);
  return Object.entries(condition as Bounds).every(([operator, bound]) => {
    if (typeof bound !== typeof value) return false;
    const order =
      typeof bound === "number" ? Number(value) - bound : Buffer.compare(Buffer.from(`${value}`), Buffer.from(bound));
    return { gt: order > 0, gte: order >= 0, lt: order < 0, lte: order <= 0 }[operator];
  });
}
