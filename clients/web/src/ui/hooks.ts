import { useCallback, useEffect, useRef, useState } from "preact/hooks";

export interface Live<T> {
  /** The last good answer. It outlasts a failure. */
  value?: T;
  error?: unknown;
  refresh: () => void;
}

/** The pause after an answer. It may depend on whether that was a failure, and may be `Infinity`. */
type Pause = number | ((hasFailed: boolean) => number);

/**
 * Calls `load` again `pauseMs` after each answer, never twice at once. A hidden tab rests, unless it
 * `isAwaited`, and loads when it is shown again.
 */
export function useLive<T>(
  load: () => Promise<T>,
  pauseMs: Pause,
  keys: unknown[] = [],
  isAwaited = () => false,
): Live<T> {
  const [latest, setLatest] = useState<Omit<Live<T>, "refresh">>({});
  const wake = useRef(() => {});
  useEffect(() => {
    let isOver = false;
    const loop = async () => {
      while (!isOver) {
        let ring = () => {};
        const woken = new Promise<void>((resolve) => (wake.current = ring = resolve));
        let hasFailed = false;
        if (!document.hidden || isAwaited()) {
          const next = await load().then(
            (value) => ({ value, error: undefined }),
            (error: unknown) => ({ error }),
          );
          hasFailed = next.error !== undefined;
          if (!isOver) setLatest((old) => ({ ...old, ...next }));
        }
        const restMs = typeof pauseMs === "number" ? pauseMs : pauseMs(hasFailed);
        const timer = restMs < Infinity ? setTimeout(() => ring(), restMs) : undefined;
        await woken;
        clearTimeout(timer);
      }
    };
    setLatest({});
    void loop();
    const onShown = () => document.hidden || wake.current();
    document.addEventListener("visibilitychange", onShown);
    return () => {
      isOver = true;
      document.removeEventListener("visibilitychange", onShown);
    };
  }, keys);
  return { ...latest, refresh: useCallback(() => wake.current(), []) };
}

/** Calls `act` every `everyMs`, for as long as `isOn`. */
export function useInterval(act: () => void, everyMs: number, isOn: boolean): void {
  useEffect(() => {
    if (!isOn) return;
    act();
    const timer = setInterval(act, everyMs);
    return () => clearInterval(timer);
  }, [isOn]);
}

/** `value`, once it has stayed the same for `pauseMs`. */
export function useSettled<T>(value: T, pauseMs: number): T {
  const [settled, setSettled] = useState(value);
  useEffect(() => {
    const timer = setTimeout(() => setSettled(value), pauseMs);
    return () => clearTimeout(timer);
  }, [value]);
  return settled;
}

export interface Task {
  isBusy: boolean;
  error?: unknown;
  /** What the last run said when it succeeded. */
  outcome?: string;
  run: (work: () => Promise<string | void>) => void;
}

/** Something that the user starts. A second press while it runs does nothing. */
export function useTask(): Task {
  const [state, setState] = useState<Omit<Task, "run">>({ isBusy: false });
  const isRunning = useRef(false);
  const run = async (work: () => Promise<string | void>) => {
    if (isRunning.current) return;
    isRunning.current = true;
    setState({ isBusy: true });
    try {
      setState({ isBusy: false, outcome: (await work()) ?? undefined });
    } catch (error) {
      setState({ isBusy: false, error });
    }
    isRunning.current = false;
  };
  return { ...state, run };
}

/** A ref whose element takes the focus when it appears, so that a keyboard keeps its place. */
export function useFocus<T extends HTMLElement>(isWanted = true) {
  const ref = useRef<T>(null);
  useEffect(() => void (isWanted && ref.current?.focus({ preventScroll: false })), [isWanted]);
  return ref;
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
