import type { Problem } from "./types.js";

const MAX_WORKSPACE_COUNT = 10_000;

/**
 * Caches the `if_deleted_version` of reopened workspaces. A deletion clears a workspace's source versions, so only that
 * condition keeps a resend from applying a second time after a reopening.
 */
export class DeletedVersions {
  readonly #versionsByWorkspaceId = new Map<string, number>();

  getVersion(workspaceId: string): number {
    return this.#versionsByWorkspaceId.get(workspaceId) ?? 0;
  }

  /** Returns the version that `problem` names if it refuses `sentVersion`, or else `sentVersion`. */
  correctVersion(workspaceId: string, sentVersion: number, problem: Problem): number {
    if (problem.code !== "workspace_reopened" || problem.deleted_version === undefined) return sentVersion;
    if (this.#versionsByWorkspaceId.size >= MAX_WORKSPACE_COUNT) this.#versionsByWorkspaceId.clear();
    this.#versionsByWorkspaceId.set(workspaceId, problem.deleted_version);
    return problem.deleted_version;
  }
}
