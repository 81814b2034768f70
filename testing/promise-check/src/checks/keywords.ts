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

/** Returns whether `text` has a word of `query` as a substring, apart from accents. No other text may match. */
export function canMatchQuery(query: string, text: string): boolean {
  const words = query.split(" ");
  return (
    words.some((word) => text.includes(word)) || words.some((word) => removeAccents(text).includes(removeAccents(word)))
  );
}
