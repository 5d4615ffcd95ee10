/** Ends early once any of `signals` is aborted. */
export function sleep(durationMs: number, ...signals: AbortSignal[]): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signals.forEach((signal) => signal.removeEventListener("abort", wake));
      resolve();
    };
    const timer = setTimeout(wake, signals.some((signal) => signal.aborted) ? 0 : durationMs);
    signals.forEach((signal) => signal.addEventListener("abort", wake));
  });
}
