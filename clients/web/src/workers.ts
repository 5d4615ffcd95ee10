// Starting the page's workers.

const SCRIPTS = ["encryption.js", "signing.js"] as const;

interface ScriptPolicy {
  createScriptURL(url: string): string;
}

declare global {
  var trustedTypes: { createPolicy(name: string, rules: ScriptPolicy): ScriptPolicy } | undefined;
}

/** The page takes a script's address only from a policy, and this one gives no other. */
const rules: ScriptPolicy = { createScriptURL: (url) => SCRIPTS.find((it) => it === url) ?? "" };
const policy = globalThis.trustedTypes?.createPolicy("workers", rules) ?? rules;

export function startWorker(script: (typeof SCRIPTS)[number]): Worker {
  return new Worker(policy.createScriptURL(script), { type: "module" });
}
