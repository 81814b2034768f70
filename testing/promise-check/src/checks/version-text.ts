/** Compares reads and hits with the texts that clients sent, without the chunks that the system reports. */
import type { Change } from "../document-history.js";
import { getOrCreate, type History } from "../history.js";
import type { Exchange } from "../record.js";
import type { Report } from "./check.js";

/**
 * A patch after an indeterminate put has several possible texts. Each response narrows them, so that one text must
 * match all reads and hits of that version.
 */
export function checkVersionText(history: History, report: Report): void {
  const candidatesByChange = new Map<Change, Buffer[]>();
  const narrowCandidates = (
    exchange: Exchange<"get" | "search">,
    documentId: string,
    version: number,
    matchesText: (candidate: Buffer) => boolean,
  ) => {
    const document = history.getDocument(exchange.request.workspaceId, documentId);
    const change = document.getChangeAtOrBefore(version);
    const candidates = getOrCreate(candidatesByChange, change, () =>
      change.state.texts.map((text) => Buffer.from(text)),
    );
    const matches = change.version === version && change.state.isLive ? candidates.filter(matchesText) : [];
    const message = `the text of ${document.name} at ${version} contradicts its put or another response for that version`;
    report.assertThat(matches.length > 0, exchange, message);
    if (matches.length > 0) candidatesByChange.set(change, matches);
  };
  for (const exchange of history.getAnswered("get")) {
    const bytes = Buffer.from(exchange.body.text);
    narrowCandidates(exchange, exchange.request.documentId, exchange.body.version, (text) => text.equals(bytes));
  }
  for (const exchange of history.getAnswered("search")) {
    for (const hit of exchange.body.hits) {
      const bytes = Buffer.from(hit.text);
      narrowCandidates(exchange, hit.document_id, hit.version, (text) =>
        text.subarray(hit.start_byte, hit.start_byte + bytes.length).equals(bytes),
      );
    }
  }
}
