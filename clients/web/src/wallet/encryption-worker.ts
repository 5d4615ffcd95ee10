// The worker that encryption.ts starts.

import { decryptWords, encryptWords } from "@ferrybridge/client";

const WORK = { decryptWords, encryptWords };

export interface Job {
  name: keyof typeof WORK;
  text: string;
  passphrase: string;
}

export type Answer = { text: string } | { complaint: string };

onmessage = async ({ data: { name, text, passphrase }, ports }: MessageEvent<Job>) => {
  const answer: Answer = await WORK[name](text, passphrase).then(
    (text) => ({ text }),
    (error: Error) => ({ complaint: error.message }),
  );
  ports[0]!.postMessage(answer);
};
