/** Generates the operations and searches of the workload. */
import type { Attributes, Filter, Operation, SearchRequest } from "../record.js";
import type { Random } from "./random.js";

const WORDS = [...'launch budget hiring design review résumé 計画 🚀 "quoted" back\\slash'.split(" ")].flatMap((word) =>
  ["", "s", "ing", "ed"].map((suffix) => word + suffix),
);
/** Each title ends with one of these, and no text has any. */
const TITLE_WORDS = ["falcon", "walrus", "gecko", "bison", "marmot"];
export const KEYWORDS = ["launch", "budget", "design", "review", "résumé", "計画", ...TITLE_WORDS];
const READER_LISTS = [["*"], ["*"], ["*", "user:guest"], ["user:ann"], ["user:ann", "user:bob"], []];
const PRINCIPAL_LISTS = [undefined, ["*", "user:ann"], ["*", "user:ann"], ["user:guest"], ["user:bob"]];
export const FILTERS: Filter[] = [
  { team: "red" },
  { team: ["red", "blue"], size: { gte: 2, lt: 8 } },
  { team: { gt: "blue" } },
  { tags: "b" },
  { draft: false },
  { size: "3" },
  { team: { prefix: "gr" } },
  { tags: { exists: true } },
  { team: { exists: false } },
  { $not: { team: "red" } },
  { $or: [{ team: "red" }, { team: "green" }, { size: { lte: 2 } }], $not: { tags: ["a"] } },
  { $and: [{ $not: { $or: [{ draft: true }, { tags: { prefix: "c" } }] } }, { $not: { size: { gt: 6 } } }] },
];
const PHRASE_LISTS = [["launch"], ["designs"], ["Falcon"], ["budget budget"], ["REVIEW, review"], ["walrus", "hiring"]];
const DOCUMENT_ID_LISTS = [[], ["notes/page 0", "draft 1"], ["notes/page 1", "notes/page 4", "draft 2", "absent"]];
/** Together these can read every document that has a reader. */
export const ALL_PRINCIPALS = ["*", "user:ann"];
/** More than the chunks of any workspace, so that a response must hold every match. */
export const MAX_TOP_K = 1000;

export interface DocumentKey {
  workspace_id: string;
  document_id: string;
}

export class Generator {
  private titleCount = 0;

  constructor(
    private readonly name: string,
    readonly random: Random,
  ) {}

  createTitle(): string {
    return `${this.name}-${++this.titleCount}`;
  }

  createParagraph(): string {
    const vocabulary = Array.from({ length: 6 }, () => this.random.pickElement(WORDS));
    const words = Array.from({ length: 10 + this.random.nextInteger(70) }, () => this.random.pickElement(vocabulary));
    return `${this.createTitle()} ${words.join(" ")}.`;
  }

  /** Returns `text` unchanged, or with one paragraph replaced, inserted, repeated or removed. */
  editText(text: string | undefined): string {
    if (!text) return Array.from({ length: 1 + this.random.nextInteger(5) }, () => this.createParagraph()).join("\n\n");
    if (this.random.nextChance(2)) return "";
    const paragraphs = text.split("\n\n");
    const index = this.random.nextInteger(paragraphs.length);
    const choice = this.random.nextInteger(10);
    if (choice < 5) paragraphs[index] = this.createParagraph();
    else if (choice < 7) paragraphs.splice(index, 0, this.createParagraph());
    else if (choice < 8) paragraphs.splice(index, 0, this.random.pickElement(paragraphs));
    else if (choice < 9) paragraphs.splice(index, 1);
    return paragraphs.slice(0, 6).join("\n\n");
  }

  createPut(key: DocumentKey, text: string): Operation {
    return { ...this.createPatch(key), op: "put", text };
  }

  createPatch(key: DocumentKey): Operation {
    return {
      op: "patch",
      ...key,
      title: `${this.createTitle()} ${TITLE_WORDS[this.titleCount % TITLE_WORDS.length]}`,
      readers: this.random.nextChance(55) ? this.random.pickElement(READER_LISTS) : undefined,
      attributes: this.random.nextChance(70) ? this.createAttributes() : undefined,
    };
  }

  createSearch(): SearchRequest {
    const top_k = this.random.pickElement([1, 3, 10, MAX_TOP_K, MAX_TOP_K]);
    return {
      query: `${this.random.pickElement(WORDS)} ${this.random.pickElement(WORDS)}`,
      top_k,
      principals: this.random.pickElement(PRINCIPAL_LISTS),
      filter: this.random.nextChance(35) ? this.random.pickElement(FILTERS) : undefined,
      exact: this.random.nextChance(50),
      document_ids: this.random.nextChance(10) ? this.random.pickElement(DOCUMENT_ID_LISTS) : undefined,
      context_chunks: top_k < MAX_TOP_K && this.random.nextChance(40) ? 1 + this.random.nextInteger(2) : undefined,
    };
  }

  /** Returns a search for words of texts and titles. One in five has the mode `vector`, for `max_hits_per_document`. */
  createKeywordSearch(): SearchRequest {
    const { random } = this;
    const mode = random.pickElement(["keyword", "keyword", "hybrid", "hybrid", "vector"] as const);
    return {
      ...this.createSearch(),
      query: Array.from({ length: 1 + random.nextInteger(2) }, () => random.pickElement(KEYWORDS)).join(" "),
      mode,
      phrases: mode !== "vector" && random.nextChance(25) ? random.pickElement(PHRASE_LISTS) : undefined,
      max_hits_per_document: random.pickElement([undefined, undefined, 1, 2]),
    };
  }

  private createAttributes(): Attributes {
    const size = this.random.nextInteger(10);
    return {
      team: this.random.pickElement(["red", "blue", "green"]),
      size: this.random.nextChance(15) ? `${size}` : size,
      tags: ["a", "b", "c"].filter(() => this.random.nextChance(50)),
      draft: this.random.nextChance(30),
    };
  }
}
