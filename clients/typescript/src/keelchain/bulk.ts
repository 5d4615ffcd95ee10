// Signing and checking the key spends of a transaction with many inputs, in a worker that runs libwally.
//
// The JavaScript libraries hash every input again for each signature, and sign ten times slower: 40 s
// for 1,700 inputs, against one. They still do all small transactions, so that a Refund needs neither
// a worker nor WebAssembly, and any large one that no worker has done. See journal/wallet-timings.md.

import type * as libwally from "./libwally.ts";

/** With fewer, starting a worker takes longer than it saves. */
export const BULK_INPUTS_MIN = 32;
/** About that many signed inputs. */
export const BULK_PSBT_BYTES_MIN = 8_000;
/** A worker that the system has killed may report nothing. */
const PATIENCE_MS = 60_000;

type Jobs = typeof libwally;

export interface Job<Name extends keyof Jobs = keyof Jobs> {
  name: Name;
  given: Parameters<Jobs[Name]>[0];
}

/** Null if no worker has done the job. */
export type Answer<Name extends keyof Jobs> = ReturnType<Jobs[Name]> | null;

/** Starts a browser's worker whose script is `@ferrybridge/client/signing-worker`. */
export type StartWorker = () => Worker;

/** Each job has a worker of its own, whose copy of the secret ends with it. */
export async function inBulk<Name extends keyof Jobs>(
  job: Job<Name>,
  start?: StartWorker,
): Promise<Answer<Name>> {
  let [worker, timer]: [{ terminate(): unknown }?, ReturnType<typeof setTimeout>?] = [];
  const answer = new Promise<Answer<Name>>((resolve, reject) => {
    timer = setTimeout(reject, PATIENCE_MS);
    const started = start
      ? Object.assign(start(), {
          onmessage: ({ data }: MessageEvent<Answer<Name>>) => resolve(data),
          onerror: reject,
        })
      : startInNode().on("message", resolve).on("error", reject).on("exit", reject);
    (worker = started).postMessage(job);
  });
  return answer.catch(() => null).finally(() => (clearTimeout(timer), void worker?.terminate()));
}

/** It imports nothing, so a bundler for browsers has nothing of Node's to look for. There it throws. */
function startInNode() {
  const { Worker } = process.getBuiltinModule("node:worker_threads");
  const script = new URL(import.meta.resolve("@ferrybridge/client/signing-worker"));
  return new Worker(script, { execArgv: [] });
}
