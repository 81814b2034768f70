/** Drops packets between local nodes with nftables. Nodes share one address, so a rule selects its source by group ID. */
import { execFile } from "node:child_process";
import { networkInterfaces } from "node:os";
import { promisify } from "node:util";
import { type ClusterNode, getGroupId, getPort } from "./cluster.js";

const TABLE = "inet promise_check";
const runProgram = promisify(execFile);

/** Enables loopback. Only a new network namespace has no address, so no other firewall is ever changed. */
export async function prepareNamespace(): Promise<void> {
  if (Object.keys(networkInterfaces()).length > 0) {
    throw new Error("--cut-network requires a new network namespace: run the command with `unshare --net`");
  }
  await runProgram("ip", ["link", "set", "lo", "up"]);
}

/** Blocks the open and new connections from `sources` to `targets` during `action`. Clients still reach every node. */
export async function runWhileBlocked(
  routes: { sources: ClusterNode[]; targets: ClusterNode[] }[],
  action: () => Promise<void>,
): Promise<void> {
  const rules = routes.map(
    ({ sources, targets }) =>
      `meta skgid { ${sources.map(getGroupId)} } tcp dport { ${targets.map(getPort)} } counter drop;`,
  );
  await runProgram("nft", [
    `table ${TABLE} { chain output { type filter hook output priority 0; ${rules.join(" ")} }; }`,
  ]);
  await action();
  const { stdout } = await runProgram("nft", [`list table ${TABLE}`]);
  await runProgram("nft", [`delete table ${TABLE}`]);
  if (!/packets [1-9]/.test(stdout)) throw new Error(`the firewall dropped no packet: ${stdout}`);
}
