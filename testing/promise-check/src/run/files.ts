/** Reads and damages the files of nodes, without knowledge of their formats. */
import { readdir, readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { Decompress } from "fzstd";
import type { Random } from "./random.js";

/** Smaller files hold a node's identity and format versions, which have no replica to be repaired from. */
const MIN_DAMAGED_FILE_BYTES = 1024;
const ZSTD_MAGIC = Buffer.from("28b52ffd", "hex");

/** Returns a function for `Promise.catch` that ignores a file which a running node has just removed. */
function ignoreMissingFile<T>(fallback: T): (error: NodeJS.ErrnoException) => T {
  return (error) => {
    if (error.code !== "ENOENT") throw error;
    return fallback;
  };
}

export async function listFiles(directory: string): Promise<string[]> {
  const entries = await readdir(directory, { withFileTypes: true }).catch(ignoreMissingFile([]));
  const paths = entries.map((entry) =>
    entry.isDirectory() ? listFiles(join(directory, entry.name)) : [join(directory, entry.name)],
  );
  return (await Promise.all(paths)).flat();
}

/** Returns the content of each Zstandard frame that starts anywhere in `file`. */
function decompressFrames(file: Buffer): Buffer[] {
  const contents: Buffer[] = [];
  for (let start = file.indexOf(ZSTD_MAGIC); start >= 0;) {
    const nextStart = file.indexOf(ZSTD_MAGIC, start + 1);
    const blocks: Buffer[] = [];
    try {
      new Decompress((block) => blocks.push(Buffer.from(block))).push(
        new Uint8Array(file.subarray(start, nextStart < 0 ? undefined : nextStart)),
        true,
      );
    } catch {
      // The bytes after the frame are not a frame. Its blocks have been delivered by then.
    }
    contents.push(Buffer.concat(blocks));
    start = nextStart;
  }
  return contents;
}

/** Returns one path for each of `markers` that occurs in a file below `directories`, plain or in a Zstandard frame. */
export async function findMarkers(directories: string[], markers: string[]): Promise<Map<string, string>> {
  const encodedMarkers = markers.map((marker) => Buffer.from(marker));
  const isPrefix = new Uint8Array(1 << 24);
  for (const marker of encodedMarkers) isPrefix[marker.readUIntBE(0, 3)] = 1;
  const pathsByMarker = new Map<string, string>();
  for (const path of (await Promise.all(directories.map(listFiles))).flat()) {
    const file = await readFile(path).catch(ignoreMissingFile(Buffer.alloc(0)));
    for (const bytes of [file, ...decompressFrames(file)]) {
      for (let index = 0, prefix = 0; index < bytes.length; index++) {
        prefix = ((prefix << 8) | (bytes[index] as number)) & 0xffffff;
        if (!isPrefix[prefix]) continue;
        const start = index - 2;
        for (const marker of encodedMarkers) {
          if (marker[0] === bytes[start] && marker.equals(bytes.subarray(start, start + marker.length)))
            pathsByMarker.set(marker.toString(), path);
        }
      }
    }
  }
  return pathsByMarker;
}

/** Flips one bit in each of up to `fileCount` random binary files below `directory`, and returns their paths and offsets. */
export async function flipBits(directory: string, fileCount: number, random: Random): Promise<string[]> {
  const locations: string[] = [];
  for (const path of random.shuffleElements(await listFiles(directory))) {
    const bytes = await readFile(path);
    // Trailing zeros are preallocated space.
    let length = bytes.length;
    while (bytes[length - 1] === 0) length--;
    // A file without a zero byte is a text log.
    if (length < MIN_DAMAGED_FILE_BYTES || !bytes.includes(0)) continue;
    const offset = random.nextInteger(length);
    bytes.writeUInt8(bytes.readUInt8(offset) ^ (1 << random.nextInteger(8)), offset);
    await writeFile(path, bytes);
    if (locations.push(`${path}:${offset}`) === fileCount) break;
  }
  return locations;
}
