/** Lower and upper bounds of keyword matching, for the lower-case query words of the workload. */
import type { SearchRequest } from "../record.js";

export function usesKeywords({ mode }: SearchRequest): boolean {
  return mode === "keyword" || mode === "hybrid";
}

/** Returns a pattern for the texts that must match `query`: those with one of its words, or an English inflection. */
export function createMatchPattern(query: string): RegExp {
  const alternatives = query.split(" ").map((word) => (/^[a-z]+$/.test(word) ? `${word}(s|ing|ed)?` : word));
  return new RegExp(`(^|\\s)(${alternatives.join("|")})\\.?(\\s|$)`);
}

const removeAccents = (text: string) => text.normalize("NFD").replace(/\p{M}/gu, "");

/** Returns whether `text` has a word of `query` as a substring, or its stem without a final e, apart from accents. */
export function canMatchQuery(query: string, text: string): boolean {
  const words = query.split(" ");
  if (words.some((word) => text.includes(word))) return true;
  const alternatives = words.map((word) => removeAccents(word).replace(/e$/, "(e|\\b)"));
  return new RegExp(alternatives.join("|")).test(removeAccents(text));
}
