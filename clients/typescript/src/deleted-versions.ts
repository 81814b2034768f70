import type { Problem } from "./types.js";

export const MAX_OVERWRITTEN_VERSION_HEADER = "Worthwise-Max-Overwritten-Version";
const MAX_WORKSPACE_COUNT = 10_000;

export interface Conditions {
  readonly deletedVersion: number;
  readonly maxOverwrittenVersion: number;
}

/**
 * Caches the `if_deleted_version` and `max_overwritten_version` of workspaces. A deletion clears a workspace's source
 * versions, and an overwriting restore lowers those of a document. Only these conditions keep a resend from applying a
 * second time after either.
 */
export class DeletedVersions {
  readonly #conditionsByWorkspaceId = new Map<string, Conditions>();

  getConditions(workspaceId: string): Conditions {
    return this.#conditionsByWorkspaceId.get(workspaceId) ?? { deletedVersion: 0, maxOverwrittenVersion: 0 };
  }

  /** Returns the conditions that `problem` names if it refuses `sent`, or else the object `sent` itself. */
  correctConditions(workspaceId: string, sent: Conditions, problem: Problem): Conditions {
    let { deletedVersion, maxOverwrittenVersion } = sent;
    if (problem.code === "workspace_reopened") deletedVersion = problem.deleted_version ?? deletedVersion;
    if (problem.code === "document_overwritten") {
      maxOverwrittenVersion = problem.committed_version ?? maxOverwrittenVersion;
    }
    if (deletedVersion === sent.deletedVersion && maxOverwrittenVersion === sent.maxOverwrittenVersion) return sent;
    const corrected = { deletedVersion, maxOverwrittenVersion };
    if (this.#conditionsByWorkspaceId.size >= MAX_WORKSPACE_COUNT) this.#conditionsByWorkspaceId.clear();
    this.#conditionsByWorkspaceId.set(workspaceId, corrected);
    return corrected;
  }
}
