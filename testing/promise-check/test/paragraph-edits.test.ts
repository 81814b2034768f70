import assert from "node:assert/strict";
import { test } from "node:test";
import { Generator } from "../src/run/generator.js";
import {
  applyEdit,
  createPageParagraph,
  EDIT_NAMES,
  type EditName,
  MAX_PARAGRAPH_COUNT,
  MIN_PARAGRAPH_COUNT,
} from "../src/run/paragraph-edits.js";
import { Random } from "../src/run/random.js";

const EXPECTED_EFFECTS: Record<EditName, { countChange: number; newCount: number }> = {
  replaceParagraph: { countChange: 0, newCount: 1 },
  replaceCharacter: { countChange: 0, newCount: 1 },
  appendWord: { countChange: 0, newCount: 1 },
  insertParagraph: { countChange: 1, newCount: 1 },
  removeParagraph: { countChange: -1, newCount: 0 },
  moveParagraph: { countChange: 0, newCount: 0 },
  duplicateParagraph: { countChange: 1, newCount: 0 },
  changeWhitespace: { countChange: 0, newCount: 1 },
};

function createPage(length: number) {
  const generator = new Generator("test", new Random("1"));
  return { generator, paragraphs: Array.from({ length }, () => createPageParagraph(generator)) };
}

const removeWhitespace = (paragraphs: string[]) => paragraphs.join("").replace(/\s/g, "");

for (const name of EDIT_NAMES) {
  test(`${name} affects one paragraph`, () => {
    const { generator, paragraphs } = createPage(10);
    const results = Array.from({ length: 50 }, () => applyEdit(name, paragraphs, generator));
    const changedResults = results.filter((edited) => edited.join("\n\n") !== paragraphs.join("\n\n"));
    assert.ok(changedResults.length > results.length / 2);
    for (const edited of changedResults) {
      const newCount = edited.filter((paragraph) => !paragraphs.includes(paragraph)).length;
      assert.deepEqual({ countChange: edited.length - paragraphs.length, newCount }, EXPECTED_EFFECTS[name]);
      assert.equal(removeWhitespace(edited) === removeWhitespace(paragraphs), name === "changeWhitespace");
    }
  });
}

test("edits keep the paragraph count within its bounds", () => {
  for (const [name, length] of [
    ["removeParagraph", MIN_PARAGRAPH_COUNT],
    ["insertParagraph", MAX_PARAGRAPH_COUNT],
  ] as const) {
    const { generator, paragraphs } = createPage(length);
    assert.equal(applyEdit(name, paragraphs, generator).length, length);
  }
});
