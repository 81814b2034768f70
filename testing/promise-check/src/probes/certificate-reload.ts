/** After SIGHUP, every node presents the renewed certificate. */
import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { resolve } from "node:path";
import { connect } from "node:tls";
import { getPort, type LocalCluster, runWorthwise } from "../run/cluster.js";
import type { ProbeClient } from "./probe-client.js";

const HOST = "127.0.0.1";

/** Creates or renews the certificate that all nodes share, and returns their settings. */
export async function issueCertificate(directory: string): Promise<string[]> {
  await runWorthwise(["certificates", "--output-dir", directory, HOST]);
  const fileNamesByKey = { ca_file: "ca.pem", certificate_file: `node-${HOST}.pem`, key_file: `node-${HOST}.key` };
  return Object.entries(fileNamesByKey).map(([key, name]) => `tls.${key}=${resolve(directory, name)}`);
}

function readFingerprint(port: number): Promise<string> {
  return new Promise((resolveFingerprint, reject) => {
    const socket = connect({ port, host: HOST }, () => {
      resolveFingerprint(socket.getPeerCertificate().fingerprint256);
      socket.end();
    }).on("error", reject);
  });
}

/** Renews the certificate and signals every node. Returns a function that compares what they present. */
export async function startCertificateReload(
  client: ProbeClient,
  cluster: LocalCluster,
  directory: string,
): Promise<() => Promise<void>> {
  await issueCertificate(directory);
  const expected = new X509Certificate(readFileSync(resolve(directory, `node-${HOST}.pem`))).fingerprint256;
  for (const { pid } of cluster.listNodes()) process.kill(pid, "SIGHUP");
  return async () => {
    for (const node of cluster.listNodes()) {
      client.recordComparison("certificate-reload", node.name, expected, await readFingerprint(getPort(node)));
    }
  };
}
