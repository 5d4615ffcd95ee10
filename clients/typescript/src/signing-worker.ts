// The worker that keelchain/bulk.ts starts, in Node or in a browser.

import type { Job } from "./keelchain/bulk.ts";

// libwally passes each result through Node's `Buffer.from`.
globalThis.Buffer ??= { from: (bytes: Uint8Array) => bytes } as BufferConstructor;

const port = globalThis.process?.getBuiltinModule("node:worker_threads").parentPort ?? globalThis;
Object.assign(port, {
  onmessage: async ({ data: { name, given } }: MessageEvent<Job>) => {
    const answer = import("./keelchain/libwally.ts").then((jobs) => jobs[name](given as never));
    port.postMessage(await answer.catch(() => null));
  },
});
