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

const splitPhrase = (phrase: string) => phrase.toLowerCase().match(/[a-z]+/g) ?? [];

/** Returns whether `text` has the words of `phrase` with single spaces, so that it must match. */
export function mustMatchPhrase(phrase: string, text: string): boolean {
  return new RegExp(`(^|\\s)${splitPhrase(phrase).join(" ")}\\.?(\\s|$)`).test(text);
}

/** Returns whether `text` has the words of `phrase` in order, with no ASCII letter between or beside them. */
export function canMatchPhrase(phrase: string, text: string): boolean {
  return new RegExp(`(?<![a-z])${splitPhrase(phrase).join("[^a-z]+")}(?![a-z])`, "i").test(text);
}
