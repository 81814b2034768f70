/** Command line: records a run and checks it, or checks an existing record. README.md lists the options. */
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { parseArgs } from "node:util";
import { runChecks } from "./checks/index.js";
import { isIndeterminate, readRecord } from "./record.js";
import { Cluster } from "./run/cluster.js";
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
    timing: { type: "boolean", default: false },
    keep: { type: "boolean", default: false },
  },
});

function parseInteger(name: "seed" | "rounds" | "full-restarts" | "pause-ms" | "healthy-ms" | "interval-ms"): number {
  if (!/^[1-9]\d*$/.test(options[name])) throw new Error(`--${name} must be a positive integer: ${options[name]}`);
  return Number(options[name]);
}

/** Prints the result of each check. A check without any assertion fails, because the run did not exercise it. */
async function checkRecord(recordPath: string): Promise<boolean> {
  const events = await readRecord(recordPath);
  const statuses = events.flatMap((event) => ("headers" in event ? [event.status] : []));
  console.log(`${statuses.length} requests, ${statuses.filter(isIndeterminate).length} with an unknown outcome`);
  let isPassed = true;
  for (const [name, { assertionCount, violations }] of runChecks(events, options.timing)) {
    const isCheckPassed = assertionCount > 0 && violations.length === 0;
    const counts = `${assertionCount} assertions, ${violations.length} violations`;
    console.log(`${isCheckPassed ? "pass" : "FAIL"}  ${name.padEnd(20)}${counts}`);
    for (const violation of violations.slice(0, MAX_PRINTED_VIOLATIONS)) console.log(`        ${violation}`);
    isPassed &&= isCheckPassed;
  }
  return isPassed;
}

async function recordAndCheck(scenarioOptions: ScenarioOptions): Promise<boolean> {
  const outputDirectory = await mkdtemp(join(tmpdir(), "promise-check-"));
  const recordPath = join(outputDirectory, "record.jsonl");
  const cluster = new Cluster(join(outputDirectory, "cluster"));
  console.log(`Seed ${scenarioOptions.seed}. The record and the logs stay in ${outputDirectory} if the run fails.`);
  const stopCluster = () => cluster.stop();
  process.once("exit", stopCluster);
  for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.once(signal, () => process.exit(1));
  await cluster.start(scenarioOptions.nodes, scenarioOptions.settings);
  await new Scenario(cluster, recordPath, scenarioOptions).run();
  process.off("exit", stopCluster);
  stopCluster();
  const isPassed = await checkRecord(recordPath);
  if (isPassed && !options.keep) await rm(outputDirectory, { recursive: true });
  return isPassed;
}

const isPassed = options.record
  ? await checkRecord(options.record)
  : await recordAndCheck({
      seed: parseInteger("seed"),
      nodes: options.nodes,
      settings: [
        ...DEFAULT_SETTINGS.filter((text) => !options.set.some((other) => other.split("=")[0] === text.split("=")[0])),
        ...options.set,
      ],
      roundCount: parseInteger("rounds"),
      fullRestartCount: parseInteger("full-restarts"),
      flipsBits: options["flip-bits"],
      pauseMs: parseInteger("pause-ms"),
      healthyMs: parseInteger("healthy-ms"),
      intervalMs: parseInteger("interval-ms"),
    });
process.exitCode = isPassed ? 0 : 1;
