/** Checks of the responses to document writes. */
import type { History } from "../history.js";
import { type Report, WHOLE_RECORD } from "./check.js";

export function checkVersionOrder(history: History, report: Report): void {
  for (const workspace of history.workspaces.values()) {
    const documentWrites = [...workspace.documents.values()].flatMap((document) => document.writes);
    const usedVersions = new Set<number>();
    for (const write of [...documentWrites, ...workspace.deletionsByVersion.values()]) {
      const event = write.attempts[0]?.exchange ?? WHOLE_RECORD;
      const floor = workspace.watermark.getVersionBefore(write.startMs);
      for (const version of write.seenMsByVersion.keys()) {
        const name = `version ${version} of ${workspace.id}`;
        report.assertThat(Number.isSafeInteger(version) && version > floor, event, `${name} is not above ${floor}`);
        report.assertThat(!usedVersions.has(version), event, `${name} belongs to two writes`);
        usedVersions.add(version);
      }
    }
  }
}

export function checkAtMostOnce(history: History, report: Report): void {
  for (const { write, document, exchange } of history.attempts) {
    const versions = [...write.seenMsByVersion.keys()];
    report.assertThat(versions.length <= 1, exchange, `one write to ${document.name} has versions ${versions}`);
  }
}

export function checkRefusedWrites(history: History, report: Report): void {
  for (const { exchange, document, version, write } of history.observations) {
    const message = `${document.name} at ${version} comes from a write that was refused or not yet sent`;
    report.assertThat(write !== undefined && write.startMs < exchange.endMs, exchange, message);
  }
}

export function checkConditionalWrites(history: History, report: Report): void {
  for (const { operation, document, exchange, status, version } of history.attempts) {
    const name = `${operation.op} of ${document.name} with if_version ${operation.if_version}`;
    if (version !== undefined) {
      const previous = document.getChangeAtOrBefore(version - 1);
      if (operation.if_version !== undefined) {
        const isMatch = previous.version === operation.if_version && previous.state.isLive;
        report.assertThat(isMatch, exchange, `${name} was applied after version ${previous.version}`);
      } else if (operation.op === "patch") {
        const isLive = previous.state.isLive || previous.successors.some((write) => write.mutation.op === "put");
        report.assertThat(isLive, exchange, `${name} was applied to an absent document`);
      }
    } else if (status === 412) {
      const states = document.getStatesDuring(exchange);
      const isMismatch = states.some((state) => !state.isLive || state.version !== operation.if_version);
      report.assertThat(operation.if_version !== undefined && isMismatch, exchange, `${name} got 412 but matched`);
    } else if (status === 404) {
      const isAbsent = document.getStatesDuring(exchange).some((state) => !state.isLive);
      report.assertThat(operation.op === "patch" && isAbsent, exchange, `${name} got 404 without cause`);
    }
  }
}

export function checkSourceVersions(history: History, report: Report): void {
  for (const { operation, document, exchange, status, version, problem, write } of history.attempts) {
    const sent = operation.source_version;
    const name = `${operation.op} of ${document.name} with source_version ${sent}`;
    if (version !== undefined && sent !== undefined) {
      const stored = document.getChangeAtOrBefore(version - 1).state.sourceVersions;
      const isHigher = stored.some((value) => value === null || value < sent);
      report.assertThat(isHigher, exchange, `${name} was applied over source_version ${stored}`);
    }
    if (sent === undefined) {
      if (status === 409) report.assertThat(false, exchange, `${name} got 409`);
      continue;
    }
    const stored = document.getStatesDuring(exchange).flatMap((state) => state.sourceVersions);
    if (status === 200) {
      const isCurrent = stored.some((value) => value === null || value <= sent);
      report.assertThat(isCurrent, exchange, `${name} got 200 although ${stored} was stored`);
    } else if (status === 409) {
      // A write without a source version can have undone the operation that this one repeats.
      const isUndone =
        write.startMs < exchange.endMs &&
        document
          .getStatesDuring(exchange)
          .filter((state) => state.sourceVersions.includes(sent))
          .some(({ isLive, texts }) =>
            isLive ? texts.some((text) => text !== operation.text) : operation.op === "put",
          );
      const isJustified =
        problem?.code === "stale_source_version"
          ? isUndone || stored.some((value) => value !== null && value > sent)
          : stored.includes(sent) && write.seenMsByVersion.size === 0;
      report.assertThat(isJustified, exchange, `${name} got ${problem?.code} although ${stored} was stored`);
    }
  }
}

export function checkBatchOrder(history: History, report: Report): void {
  for (const exchange of history.getAnswered("batch")) {
    const { operations } = exchange.request;
    const { results } = exchange.body;
    report.assertThat(results.length === operations.length, exchange, `the batch has ${results.length} results`);
    const lastVersions = new Map<string, number>();
    for (const [index, operation] of operations.entries()) {
      const version = results[index]?.version;
      if (version === undefined) continue;
      const { name } = history.getDocument(operation.workspace_id, operation.document_id);
      const isOrdered = version > (lastVersions.get(name) ?? 0);
      report.assertThat(isOrdered, exchange, `operation ${index} on ${name} was applied before an earlier one`);
      lastVersions.set(name, version);
    }
  }
}

export function checkBacklogBound(history: History, report: Report): void {
  for (const { operation, document, exchange, problem } of history.attempts) {
    if (problem?.code !== "backlog_full") continue;
    const isNewText = document
      .getStatesDuring(exchange)
      .some((state) => !state.isLive || state.texts.some((text) => text !== operation.text));
    const message = `${operation.op} of ${document.name} adds no chunk but got backlog_full`;
    report.assertThat(operation.op === "put" && isNewText, exchange, message);
  }
  for (const probe of history.getNotes("backlogProbe")) {
    const attempts = history.attempts.filter(({ operation }) => operation.workspace_id === probe.workspaceId);
    const refusals = attempts.filter(({ problem }) => problem?.code === "backlog_full");
    report.assertThat(refusals.length > 0, probe, `${probe.workspaceId} never got backlog_full`);
    const firstLine = Math.min(...refusals.map(({ exchange }) => exchange.line));
    const earlier = attempts.filter(({ exchange }) => exchange.line <= firstLine);
    const countDocuments = (selected: typeof attempts) => new Set(selected.map(({ document }) => document)).size;
    const acceptedCount = countDocuments(earlier.filter(({ status }) => status === 200));
    const possibleCount = countDocuments(earlier.filter(({ write }) => write.startMs < Infinity));
    const message = `${probe.workspaceId} accepted ${acceptedCount} chunks with a bound of ${probe.bound}`;
    report.assertThat(acceptedCount <= probe.bound && possibleCount >= probe.bound, probe, message);
  }
}
