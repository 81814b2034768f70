/** Checks of document reads and listings. */
import { isDeepStrictEqual } from "node:util";
import { getOrCreate, type History } from "../history.js";
import type { Answered, Attributes, Exchange } from "../record.js";
import type { Report } from "./check.js";
import { matchesFilter } from "./visibility.js";

export function includesValue<T>(candidates: T[], value: T): boolean {
  return candidates.some((candidate) => isDeepStrictEqual(candidate, value));
}

function assertReadIsCurrent(history: History, report: Report, exchange: Exchange<"get">): void {
  const document = history.getDocument(exchange.request.workspaceId, exchange.request.documentId);
  if (exchange.body) {
    const { version } = exchange.body;
    const floor = document.watermark.getVersionBefore(exchange.startMs);
    const isCurrent = version >= floor && !document.isKnownDeleted(version, exchange.startMs);
    report.assertThat(isCurrent, exchange, `${document.name} was read at ${version}, after ${floor} or a deletion`);
  } else if (exchange.status === 404) {
    const isAbsent = document.getStatesDuring(exchange).some((state) => !state.isLive);
    report.assertThat(isAbsent, exchange, `${document.name} got 404 while it was live`);
  }
}

export function checkLinearizableReads(history: History, report: Report): void {
  for (const exchange of history.getExchanges("get")) assertReadIsCurrent(history, report, exchange);
}

export function checkDurability(history: History, report: Report): void {
  const finalReads = history
    .getExchanges("get")
    .filter(({ phase, status }) => phase === "final" && [200, 404, 410].includes(status));
  for (const exchange of finalReads) assertReadIsCurrent(history, report, exchange);
  const readDocuments = new Set(
    finalReads.map(({ request }) => history.getDocument(request.workspaceId, request.documentId)),
  );
  for (const { document, exchange, status } of history.attempts) {
    if (status !== 200 || exchange.phase === "reference") continue;
    report.assertThat(readDocuments.has(document), exchange, `${document.name} could not be read after the faults`);
  }
}

export function checkReadContent(history: History, report: Report): void {
  for (const exchange of history.getAnswered("get")) {
    const { request, body, headers } = exchange;
    const document = history.getDocument(request.workspaceId, request.documentId);
    const { state, write, version } = document.getChangeAtOrBefore(body.version);
    const matchesByField = {
      document_id: body.document_id === request.documentId,
      title: version === body.version && body.title === write.mutation.title,
      text: state.texts.includes(body.text),
      readers: includesValue(state.readers, body.readers),
      attributes: includesValue(state.attributes, body.attributes),
      source_version: state.sourceVersions.includes(body.source_version),
      etag: headers.etag === `"${body.version}"`,
    };
    for (const [field, isMatch] of Object.entries(matchesByField)) {
      report.assertThat(isMatch, exchange, `${field} of ${document.name} does not belong to version ${body.version}`);
    }
  }
}

export function checkChunks(history: History, report: Report): void {
  const hashesByText = new Map<string, string>();
  const textsByHash = new Map<string, string>();
  for (const exchange of history.getAnswered("get")) {
    const { text, chunks } = exchange.body;
    const bytes = Buffer.from(text);
    let offset = 0;
    for (const [index, chunk] of chunks.entries()) {
      const end = chunk.start_byte + Buffer.byteLength(chunk.text);
      const resultsByRule = {
        index: chunk.chunk_index === index,
        order: chunk.start_byte >= offset && bytes.toString("utf8", offset, chunk.start_byte).trim() === "",
        substring: bytes.toString("utf8", chunk.start_byte, end) === chunk.text,
        size: chunk.text.trim() !== "" && end - chunk.start_byte <= 2000,
        hash:
          /^[0-9a-f]{32}$/i.test(chunk.chunk_hash) &&
          getOrCreate(hashesByText, chunk.text, () => chunk.chunk_hash) === chunk.chunk_hash &&
          getOrCreate(textsByHash, chunk.chunk_hash, () => chunk.text) === chunk.text,
      };
      for (const [rule, isValid] of Object.entries(resultsByRule)) {
        report.assertThat(isValid, exchange, `chunk ${index} breaks the ${rule} rule`);
      }
      offset = end;
    }
    report.assertThat(bytes.toString("utf8", offset).trim() === "", exchange, `no chunk covers byte ${offset}`);
    for (const paragraph of text.split("\n\n").map((each) => each.trim())) {
      if (paragraph === "" || Buffer.byteLength(paragraph) > 1000) continue;
      const isWhole = chunks.some((chunk) => chunk.text.includes(paragraph));
      report.assertThat(isWhole, exchange, "a paragraph of at most 1,000 bytes is divided");
    }
  }
  for (const exchange of history.getAnswered("write")) {
    const chunks = history.chunksByText.get(exchange.request.text ?? "");
    if (exchange.request.op !== "put" || !chunks) continue;
    report.assertThat(exchange.body.chunk_count === chunks.length, exchange, `chunk_count is not ${chunks.length}`);
  }
}

export function checkListings(history: History, report: Report): void {
  const pagesByListing = new Map<number, Answered<"list">[]>();
  for (const page of history.getAnswered("list")) {
    getOrCreate(pagesByListing, page.request.listingId, () => []).push(page);
  }
  for (const pages of pagesByListing.values()) {
    const first = pages[0] as Answered<"list">;
    const last = pages.at(-1) as Answered<"list">;
    const workspace = history.getWorkspace(first.request.workspaceId);
    const passesFilter = (attributes: Attributes) => matchesFilter(first.request.filter, attributes);
    const listedIds = new Set<string>();
    for (const page of pages) {
      report.assertThat(page.body.documents.length <= page.request.limit, page, "the page exceeds its limit");
      for (const { document_id, version, source_version } of page.body.documents) {
        const document = workspace.getDocument(document_id);
        const isCurrent =
          version >= document.watermark.getVersionBefore(page.startMs) &&
          document
            .getStatesDuring(page)
            .some(
              (state) =>
                state.isLive &&
                state.attributes.some(passesFilter) &&
                (state.version ?? version) === version &&
                state.sourceVersions.includes(source_version),
            );
        report.assertThat(isCurrent, page, `${document.name} is listed at ${version}, which is not its state`);
        report.assertThat(!listedIds.has(document_id), page, `${document.name} is listed twice`);
        listedIds.add(document_id);
      }
    }
    if (last.body.next_cursor !== null) continue;
    for (const [documentId, document] of workspace.documents) {
      const states = document.getStatesDuring({ startMs: first.startMs, endMs: last.endMs });
      if (states.every((state) => state.isLive && state.attributes.every(passesFilter))) {
        report.assertThat(listedIds.has(documentId), last, `${document.name} is live but not listed`);
      }
    }
  }
}
