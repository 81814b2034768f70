/** The states that one document can have had, given its known versions and its indeterminate writes. */
import type { Attributes, Exchange, Operation, Problem } from "./record.js";
import { findLastSortedIndex, Watermark } from "./watermark.js";

/** One transmission of a write, alone or as an element of a batch. */
export interface Attempt {
  exchange: Exchange;
  status: number;
  version?: number;
  problem?: Partial<Problem>;
}

/** `clear` is the effect of a workspace deletion on one document. */
export type Mutation = Omit<Operation, "op" | "workspace_id" | "document_id"> & { op: Operation["op"] | "clear" };

/** A logical write with all of its retries. */
export interface Write {
  mutation: Mutation;
  attempts: Attempt[];
  /** Start of the first attempt that can have taken effect. Infinity if all were refused. */
  startMs: number;
  /** Each version that a response attributed to this write, with the time of the first such response. */
  seenMsByVersion: Map<number, number>;
}

/** Each field lists its possible values. It has several if an indeterminate write may have set it. */
export interface State {
  /** Undefined for the state after an indeterminate write. */
  version?: number;
  isLive: boolean;
  texts: string[];
  titles: string[];
  readers: string[][];
  attributes: Attributes[];
  sourceVersions: (number | null)[];
}

export interface Change {
  version: number;
  write: Write;
  seenMs: number;
  /** Start of the last linearizable read that returned this version. */
  confirmedMs: number;
  state: State;
  /** Indeterminate writes that can lie between this change and the next. */
  successors: Write[];
}

const EMPTY_STATE: State = {
  isLive: false,
  texts: [],
  titles: [],
  readers: [["*"]],
  attributes: [],
  sourceVersions: [null],
};

function applyMutation(state: State, mutation: Mutation): State {
  if (mutation.op === "clear") return EMPTY_STATE;
  return {
    isLive: mutation.op !== "delete",
    texts: mutation.text === undefined ? state.texts : [mutation.text],
    titles: mutation.title === undefined ? state.titles : [mutation.title],
    readers: mutation.readers ? [mutation.readers] : state.readers,
    attributes: mutation.attributes || mutation.op === "put" ? [mutation.attributes ?? {}] : state.attributes,
    sourceVersions: mutation.source_version === undefined ? state.sourceVersions : [mutation.source_version],
  };
}

/** Returns the union of the field values after any subset of `writes` is applied to `state`. */
function widenState(state: State, writes: Write[]): State {
  const states = [state, ...writes.map((write) => applyMutation(state, write.mutation))];
  return {
    isLive: state.isLive,
    texts: [...new Set(states.flatMap((each) => each.texts))],
    titles: [...new Set(states.flatMap((each) => each.titles))],
    readers: [...new Set(states.flatMap((each) => each.readers))],
    attributes: [...new Set(states.flatMap((each) => each.attributes))],
    sourceVersions: [...new Set(states.flatMap((each) => each.sourceVersions))],
  };
}

export class DocumentHistory {
  readonly writes: Write[] = [];
  /** Versions of this document, and deletions of its workspace, that clients have seen. */
  readonly watermark = new Watermark();
  /** Reads that found no document. */
  readonly absentReads: Exchange[] = [];
  /** In version order, from the initial absence at version 0. */
  changes: Change[] = [];
  private readonly confirmedMsByVersion = new Map<number, number>();

  constructor(readonly name: string) {}

  confirmVersion(version: number, startMs: number): void {
    this.confirmedMsByVersion.set(version, Math.max(startMs, this.confirmedMsByVersion.get(version) ?? 0));
  }

  /** Computes `changes`. Call it once, after all writes and observations are added. */
  buildChanges(workspaceDeletions: Write[]): void {
    const initial: Write = {
      mutation: { op: "clear" },
      attempts: [],
      startMs: -1,
      seenMsByVersion: new Map([[0, -1]]),
    };
    const writes = [initial, ...this.writes, ...workspaceDeletions];
    const unresolved = writes.filter((write) => write.seenMsByVersion.size === 0 && write.startMs < Infinity);
    this.changes = writes
      .flatMap((write) =>
        [...write.seenMsByVersion].map(([version, seenMs]): Change => {
          const confirmedMs = this.confirmedMsByVersion.get(version) ?? -1;
          return { version, write, seenMs, confirmedMs, state: EMPTY_STATE, successors: [] };
        }),
      )
      .sort((left, right) => left.version - right.version);
    let state = EMPTY_STATE;
    for (const [index, change] of this.changes.entries()) {
      this.watermark.addVersion(change.version, change.seenMs);
      change.state = { ...applyMutation(state, change.write.mutation), version: change.version };
      const next = this.changes[index + 1];
      const isAdjacent = next?.version === change.version + 1 || next?.write.mutation.if_version === change.version;
      change.successors = unresolved.filter(
        (write) =>
          !isAdjacent &&
          write.startMs < (next?.seenMs ?? Infinity) &&
          (write.mutation.if_version ?? change.version) === change.version,
      );
      state = widenState(change.state, change.successors);
    }
  }

  /** Returns the last known change whose version is at most `version`. */
  getChangeAtOrBefore(version: number): Change {
    return this.changes[this.getChangeIndex(version)] as Change;
  }

  /** Returns the states that a linearizable request between `startMs` and `endMs` can have found. */
  getStatesDuring({ startMs, endMs }: { startMs: number; endMs: number }): State[] {
    return this.getStatesSince(this.watermark.getVersionBefore(startMs), endMs);
  }

  /** Returns the states that the document can have had from `firstVersion` until `endMs`. */
  getStatesSince(firstVersion: number, endMs: number): State[] {
    const states: State[] = [];
    const firstIndex = this.getChangeIndex(firstVersion);
    for (let index = firstIndex; index < this.changes.length; index++) {
      const change = this.changes[index] as Change;
      if (index > firstIndex && change.write.startMs > endMs) break;
      states.push(change.state);
      if (change.confirmedMs > endMs || change.successors.length === 0) continue;
      const successors = change.successors.filter((write) => write.startMs < endMs);
      const widened = widenState(change.state, successors);
      states.push(...successors.map((write) => applyMutation(widened, write.mutation)));
    }
    return states;
  }

  /** Returns whether a client knew before `timeMs` that the content at `version` was deleted. */
  isKnownDeleted(version: number, timeMs: number): boolean {
    const index = this.getChangeIndex(version);
    const lastIndex = this.getChangeIndex(this.watermark.getVersionBefore(timeMs));
    return (
      this.changes.slice(index + 1, lastIndex + 1).some((change) => !change.state.isLive) ||
      this.absentReads.some((read) => read.endMs < timeMs && this.watermark.getVersionBefore(read.startMs) >= version)
    );
  }

  private getChangeIndex(version: number): number {
    return findLastSortedIndex(this.changes, (change) => change.version <= version);
  }
}
