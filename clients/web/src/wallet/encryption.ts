// Deriving a key from a passphrase takes a second or more, so a worker does it.

import { FerryError } from "@ferrybridge/client";
import type { Answer, Job } from "./encryption-worker.ts";
import { startWorker } from "../workers.ts";

/** It starts with the page, so that a wallet can be unlocked after the site has gone down. */
const worker = startWorker("encryption.js");
const failure = new Promise<Answer>((resolve) => {
  worker.onerror = () => resolve({ complaint: "a part of this page didn't load, so reload it" });
});

const inWorker = (name: Job["name"]) => async (text: string, passphrase: string) => {
  const { port1: near, port2: far } = new MessageChannel();
  const answered = new Promise<Answer>((resolve) => (near.onmessage = (it) => resolve(it.data)));
  worker.postMessage({ name, text, passphrase } satisfies Job, [far]);
  const answer = await Promise.race([answered, failure]);
  near.close();
  if ("complaint" in answer) throw new FerryError(answer.complaint);
  return answer.text;
};

export const encryptWords = inWorker("encryptWords");
export const decryptWords = inWorker("decryptWords");
