/** Changes of the model end despite faults. The check `scores` compares each response with the model that it names. */
import type { Random } from "../run/random.js";
import { searchUntilComplete } from "./keyword-ranking.js";
import type { ProbeClient } from "./probe-client.js";

export const SECOND_EMBEDDER = { name: "second", dimensions: 48 };
export const SECOND_EMBEDDER_SETTINGS = [`embedders.${SECOND_EMBEDDER.name}.dimensions=${SECOND_EMBEDDER.dimensions}`];
/** Low enough for a change to overlap the next fault. */
const MAX_CHUNKS_PER_SECOND = 300;

export class ModelChangeProbe {
  private embedder = "default";
  private change?: { operationId: string; isCancellation: boolean };

  constructor(
    private readonly client: ProbeClient,
    private readonly random: Random,
    private readonly workspaceIds: string[],
  ) {}

  /** Starts a change to the other model if none runs, and sometimes cancels a running one. */
  async advanceChange(): Promise<void> {
    const { change } = this;
    const isCancellation =
      change !== undefined && (await this.client.cluster.getOperation(change.operationId)).state === "running";
    if (isCancellation && (change.isCancellation || this.random.nextChance(50))) return;
    if (!isCancellation) await this.finishChange();
    const embedder = this.embedder === "default" ? SECOND_EMBEDDER.name : "default";
    const request = isCancellation ? { cancel: true } : { embedder, max_chunks_per_second: MAX_CHUNKS_PER_SECOND };
    const { status, body } = await this.client.sendUntilDecided<{ operation_id: string }>(
      "POST",
      "admin/reembeddings",
      request,
    );
    this.client.recorder.logFault(
      `${isCancellation ? "cancel the change, back" : "change the model"} to ${embedder}: ${status}`,
    );
    // The change can have ended just before its cancellation.
    if (isCancellation && status === 400) return;
    if (status !== 202) throw new Error(`${JSON.stringify(request)} returned ${JSON.stringify(body)}`);
    this.embedder = embedder;
    this.change = { operationId: body.operation_id, isCancellation };
  }

  async finishChange(): Promise<void> {
    if (!this.change) return;
    const { state, detail } = await this.client.cluster.waitForOperation(this.change.operationId);
    this.client.recordComparison("model-change", `the operation (${detail})`, "succeeded", state);
    for (const workspaceId of this.workspaceIds) {
      const body = await searchUntilComplete(this.client, encodeURIComponent(workspaceId), {
        query: "launch",
        top_k: 1,
      });
      this.client.recordComparison("model-change", `the embedder of ${workspaceId}`, this.embedder, body.embedder);
    }
  }
}
