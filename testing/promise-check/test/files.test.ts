import assert from "node:assert/strict";
import { mkdir, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { findMarkers, flipBits } from "../src/run/files.js";
import { Random } from "../src/run/random.js";

/** "abzzzz" as a raw block and a run-length block. */
const ZSTD_FRAME = Buffer.from("28b52ffd" + "2006" + "1000006162" + "2300007a", "hex");

async function createDirectory(context: TestContext): Promise<string> {
  const directory = await mkdtemp(join(tmpdir(), "promise-check-"));
  context.after(() => rm(directory, { recursive: true }));
  return directory;
}

test("findMarkers finds plain markers, and those in a Zstandard frame within a file", async (context) => {
  const directory = await createDirectory(context);
  const path = join(directory, "child", "file");
  await mkdir(join(directory, "child"));
  await writeFile(
    path,
    Buffer.concat([Buffer.from("première"), ZSTD_FRAME, ZSTD_FRAME.subarray(0, 5), Buffer.from("last")]),
  );
  const found = await findMarkers([directory], ["première", "abzzzz", "last", "lastly", "absent"]);
  assert.deepEqual(found, new Map(["première", "abzzzz", "last"].map((marker) => [marker, path])));
});

test("flipBits changes one bit in the used part of a binary file", async (context) => {
  const directory = await createDirectory(context);
  const original = Buffer.alloc(100_000).fill(1, 1, 2000);
  await writeFile(join(directory, "binary"), original);
  await writeFile(join(directory, "text"), "x".repeat(2000));
  assert.equal((await flipBits(directory, 2, new Random("1"))).length, 1);
  const differences = (await readFile(join(directory, "binary"))).map(
    (byte, index) => byte ^ original.readUInt8(index),
  );
  assert.equal(
    [...differences.subarray(0, 2000)]
      .map((byte) => byte.toString(2))
      .join("")
      .replaceAll("0", ""),
    "1",
  );
});
