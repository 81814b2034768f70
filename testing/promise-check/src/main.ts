/** Command line: records a run and checks it, or checks an existing record. README.md lists the options. */

import { readFileSync } from "node:fs";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { parseArgs } from "node:util";
import { runChecks } from "./checks/index.js";
import { issueCertificate } from "./probes/certificate-reload.js";
import { SECOND_EMBEDDER_SETTINGS } from "./probes/model-change.js";
import { isIndeterminate, readRecord } from "./record.js";
import { LocalCluster } from "./run/cluster.js";
import { ClusterApi } from "./run/cluster-api.js";
import { prepareNamespace } from "./run/firewall.js";
import { DEFAULT_SETTINGS, Scenario, type ScenarioOptions } from "./run/scenario.js";

const MAX_PRINTED_VIOLATIONS = 5;

const { values: options } = parseArgs({
  options: {
    record: { type: "string" },
    seed: { type: "string", default: "1" },
    nodes: { type: "string", default: "all=3" },
    set: { type: "string", multiple: true, default: [] },
    rounds: { type: "string", default: "1" },
    "full-restarts": { type: "string", default: "1" },
    "pause-ms": { type: "string", default: "4000" },
    "healthy-ms": { type: "string", default: "3000" },
    "interval-ms": { type: "string", default: "80" },
    "flip-bits": { type: "boolean", default: false },
    zones: { type: "string" },
    "cut-network": { type: "boolean", default: false },
    "change-model": { type: "boolean", default: false },
    "restore-cluster": { type: "boolean", default: false },
    "tls-dir": { type: "string" },
    flood: { type: "boolean", default: false },
    "corpus-batch-size": { type: "string", default: "20" },
    "small-workspaces": { type: "string", default: "100" },
    url: { type: "string" },
    "embedder-url": { type: "string" },
    "api-key-file": { type: "string" },
    "duration-ms": { type: "string", default: "300000" },
    timing: { type: "boolean", default: false },
    keep: { type: "boolean", default: false },
  },
});

function getOption(name: keyof typeof options): string {
  if (options[name] === undefined) throw new Error(`--${name} is required`);
  return `${options[name]}`;
}

function parseInteger(name: keyof typeof options): number {
  if (!/^[1-9]\d*$/.test(getOption(name))) throw new Error(`--${name} must be a positive integer: ${options[name]}`);
  return Number(options[name]);
}

/** Prints the result of each check. A check without any assertion fails, because the run did not exercise it. */
async function checkRecord(recordPath: string): Promise<boolean> {
  const events = await readRecord(recordPath);
  const statuses = events.flatMap((event) => ("headers" in event ? [event.status] : []));
  console.log(`${statuses.length} requests, ${statuses.filter(isIndeterminate).length} with an unknown outcome`);
  const skippedChecks = events.flatMap((event) => (event.type === "run" ? event.skippedChecks : []));
  let isPassed = true;
  for (const [name, { assertionCount, violations }] of runChecks(events, options.timing)) {
    if (assertionCount === 0 && skippedChecks.includes(name)) {
      console.log(`skip  ${name}`);
      continue;
    }
    const isCheckPassed = assertionCount > 0 && violations.length === 0;
    const counts = `${assertionCount} assertions, ${violations.length} violations`;
    console.log(`${isCheckPassed ? "pass" : "FAIL"}  ${name.padEnd(20)}${counts}`);
    for (const violation of violations.slice(0, MAX_PRINTED_VIOLATIONS)) console.log(`        ${violation}`);
    isPassed &&= isCheckPassed;
  }
  return isPassed;
}

async function recordLocalRun(outputDirectory: string, recordPath: string, scenario: ScenarioOptions): Promise<void> {
  if (scenario.cutsNetwork) await prepareNamespace();
  const backupUrl = pathToFileURL(join(outputDirectory, "backup")).href;
  const settings = [
    ...scenario.settings,
    `backup.url=${backupUrl}`,
    ...(scenario.changesModel ? SECOND_EMBEDDER_SETTINGS : []),
    ...(scenario.tlsDirectory ? await issueCertificate(scenario.tlsDirectory) : []),
  ];
  const cluster = new LocalCluster(join(outputDirectory, "cluster"), scenario.cutsNetwork);
  const stopCluster = () => cluster.stop();
  process.once("exit", stopCluster);
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.once(signal, () => process.exit(1));
  await cluster.start(options.nodes, settings, scenario.zoneCount);
  await new Scenario(cluster, recordPath, { ...scenario, backupUrl }).run();
  process.off("exit", stopCluster);
  stopCluster();
}

function recordExternalRun(recordPath: string, scenario: ScenarioOptions): Promise<void> {
  const gateways = getOption("url").split(",");
  const apiKey = readFileSync(getOption("api-key-file"), "utf8").trim();
  const endpoints = { gateways, nodeUrls: gateways, embedder: getOption("embedder-url"), apiKey };
  return new Scenario(new ClusterApi(() => endpoints), recordPath, scenario).run();
}

async function recordAndCheck(scenario: ScenarioOptions): Promise<boolean> {
  const outputDirectory = await mkdtemp(join(tmpdir(), "promise-check-"));
  const recordPath = join(outputDirectory, "record.jsonl");
  console.log(`Seed ${scenario.seed}. The record and the logs stay in ${outputDirectory} if the run fails.`);
  await (options.url ? recordExternalRun(recordPath, scenario) : recordLocalRun(outputDirectory, recordPath, scenario));
  const isPassed = await checkRecord(recordPath);
  if (isPassed && !options.keep) await rm(outputDirectory, { recursive: true });
  return isPassed;
}

const isPassed = options.record
  ? await checkRecord(options.record)
  : await recordAndCheck({
      seed: parseInteger("seed"),
      settings: [
        ...DEFAULT_SETTINGS.filter((text) => !options.set.some((other) => other.split("=")[0] === text.split("=")[0])),
        ...options.set,
      ],
      roundCount: parseInteger("rounds"),
      fullRestartCount: parseInteger("full-restarts"),
      flipsBits: options["flip-bits"],
      zoneCount: options.zones ? parseInteger("zones") : undefined,
      cutsNetwork: options["cut-network"],
      changesModel: options["change-model"],
      restoresCluster: options["restore-cluster"],
      tlsDirectory: options["tls-dir"],
      sendsFloods: options.flood,
      corpusBatchSize: parseInteger("corpus-batch-size"),
      smallWorkspaceCount: parseInteger("small-workspaces"),
      pauseMs: parseInteger("pause-ms"),
      healthyMs: parseInteger("healthy-ms"),
      intervalMs: parseInteger("interval-ms"),
      durationMs: parseInteger("duration-ms"),
    });
process.exitCode = isPassed ? 0 : 1;
