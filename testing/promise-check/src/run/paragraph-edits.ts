/** The edits between two autosaves of a page. Each affects one paragraph. */
import type { Generator } from "./generator.js";

export const MIN_PARAGRAPH_COUNT = 3;
export const MAX_PARAGRAPH_COUNT = 100;

/** These share leading or trailing UTF-8 bytes, so two texts can start or stop differing inside a character. */
const SIMILAR_CHARACTERS = [..."éèĩ計訉🚀🚁😀"];
const WHITESPACE_STRINGS = [" ", "  ", "\t", "\n", "\r\n"];

/** One paragraph in 20 exceeds the maximum chunk size of 2,000 bytes. */
export function createPageParagraph(generator: Generator): string {
  const minBytes = generator.random.nextChance(5) ? 2100 : 0;
  let paragraph = generator.createParagraph();
  while (Buffer.byteLength(paragraph) < minBytes) paragraph += ` ${generator.createParagraph()}`;
  return paragraph;
}

/** Modifies `paragraphs` in place, at `index`. */
type ParagraphEdit = (paragraphs: string[], index: number, generator: Generator) => unknown;

const PARAGRAPH_EDITS = {
  replaceParagraph: (paragraphs, index, generator) => paragraphs.splice(index, 1, createPageParagraph(generator)),
  replaceCharacter: (paragraphs, index, { random }) => {
    const characters = [...(paragraphs[index] as string)];
    const offsets = [...characters.keys()].filter((offset) => SIMILAR_CHARACTERS.includes(characters[offset] ?? ""));
    characters[offsets.length > 0 ? random.pickElement(offsets) : 0] = random.pickElement(SIMILAR_CHARACTERS);
    paragraphs[index] = characters.join("");
  },
  appendWord: (paragraphs, index, generator) =>
    paragraphs.splice(index, 1, `${paragraphs[index]} ${generator.createTitle()}`),
  insertParagraph: (paragraphs, index, generator) =>
    paragraphs.splice(index + generator.random.nextInteger(2), 0, createPageParagraph(generator)),
  removeParagraph: (paragraphs, index) => paragraphs.splice(index, 1),
  moveParagraph: (paragraphs, index, { random }) =>
    paragraphs.splice(random.nextInteger(paragraphs.length), 0, ...paragraphs.splice(index, 1)),
  duplicateParagraph: (paragraphs, index, { random }) => {
    const targetIndex = random.nextChance(50) ? index : random.nextInteger(paragraphs.length + 1);
    paragraphs.splice(targetIndex, 0, paragraphs[index] as string);
  },
  changeWhitespace: (paragraphs, index, { random }) => {
    const normalized = (paragraphs[index] as string).trim().replace(/\s+/g, " ");
    const whitespace = random.pickElement(WHITESPACE_STRINGS);
    const variants = [whitespace + normalized, normalized + whitespace, normalized.replace(" ", whitespace)];
    paragraphs[index] = random.pickElement(variants);
  },
} satisfies Record<string, ParagraphEdit>;

export type EditName = keyof typeof PARAGRAPH_EDITS;
export const EDIT_NAMES = Object.keys(PARAGRAPH_EDITS) as EditName[];

/**
 * Returns whether `paragraph` exceeds 1,000 bytes only with its outer whitespace and 2 bytes for each line ending.
 * The `chunks` check counts neither, and would reject a valid division of such a paragraph.
 */
function hasAmbiguousSize(paragraph: string): boolean {
  return (
    Buffer.byteLength(paragraph.trim()) <= 1000 && Buffer.byteLength(`${paragraph}\n`.replace(/\r?\n/g, "\r\n")) > 1000
  );
}

/** Returns an edited copy of `paragraphs`, or `paragraphs` if the edit gives an invalid count or an ambiguous size. */
export function applyEdit(name: EditName, paragraphs: string[], generator: Generator): string[] {
  const { random } = generator;
  const index = random.nextChance(30)
    ? random.pickElement([0, paragraphs.length - 1])
    : random.nextInteger(paragraphs.length);
  const edited = [...paragraphs];
  PARAGRAPH_EDITS[name](edited, index, generator);
  const isValid =
    edited.length >= MIN_PARAGRAPH_COUNT &&
    edited.length <= MAX_PARAGRAPH_COUNT &&
    !edited.some((paragraph) => hasAmbiguousSize(paragraph) && !paragraphs.includes(paragraph));
  return isValid ? edited : paragraphs;
}
