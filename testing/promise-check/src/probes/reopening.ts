/** A resent write with `if_deleted_version` does not apply again after its workspace is deleted and reopened. */
import type { ProbeClient } from "./probe-client.js";

export async function probeReopening(client: ProbeClient, workspaceId: string): Promise<void> {
  const workspacePath = `workspaces/${workspaceId}`;
  const documentPath = `${workspacePath}/documents/page`;
  const put = ["PUT", `${documentPath}?if_deleted_version=0`, { text: "once", source_version: 1 }] as const;
  await client.sendUntilAnswered(...put);
  const deletion = await client.sendUntilDecided<{ version: number }>("DELETE", workspacePath);
  await client.sendUntilDecided("PUT", workspacePath, undefined, deletion.body.version);
  const resend = await client.sendUntilDecided(...put);
  const read = await client.sendUntilDecided("GET", documentPath);
  client.recordComparison("reopening", `a 200 in ${workspaceId}`, false, [resend.status, read.status].includes(200));
  // An earlier attempt of the deletion can delete the reopened workspace again.
  if (deletion.attemptCount > 1) return;
  const actual = [resend.status, resend.body.code, resend.body.deleted_version, read.status];
  client.recordComparison("reopening", workspaceId, [412, "workspace_reopened", deletion.body.version, 404], actual);
}
