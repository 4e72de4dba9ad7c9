import { useEffect, useState } from "preact/hooks";
import parameters from "../../internal/center/webui/parameters.json";
import type { Answers } from "./answers";
import { encode, type Params } from "./url";
import { useView } from "./view";

async function request(url: string, signal: AbortSignal): Promise<Response> {
  // A page opened as user:password@host may not fetch relative to that address.
  const absolute = new URL(url, location.origin + location.pathname);
  const response = await fetch(absolute, { signal }).catch(() => {
    throw new Error("The center does not answer.");
  });
  if (response.ok) return response;
  const failure = (await response.json().catch(() => ({}))) as { error?: string };
  throw new Error(failure.error ?? `The center answered ${response.status} ${response.statusText}.`, {
    cause: response.status,
  });
}

export const get = async <T>(url: string, signal: AbortSignal) =>
  (await (await request(`ui/api/${url}`, signal)).json()) as T;

/** Passes on each line of JSON in an answer as it comes, until take returns true for the last. */
export async function lines<T>(url: string, signal: AbortSignal, take: (line: T) => boolean) {
  const text = (await request(url, signal)).body!.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ;) {
    const { value } = await text.read().catch(() => ({ value: undefined }));
    if (value === undefined) throw new Error("The center stopped answering.");
    const whole = (rest + value).split("\n");
    rest = whole.pop()!;
    for (const line of whole.map((line) => JSON.parse(line) as T & { error?: string })) {
      if (line.error) throw new Error(line.error);
      if (take(line)) return;
    }
  }
}

export interface Answer<T> {
  /** While loading, this is the answer to the previous question. */
  data?: T;
  error?: string;
  /** Whether the error is that the user's role may not ask this. */
  refused?: boolean;
  loading: boolean;
  /** Whether data answers another question, and does not merely lack the newest windows. */
  outdated?: boolean;
}

/** Answers are kept for going back, and for the parts of a page that ask the same. */
const kept = new Map<string, { answer: Promise<unknown>; stop: AbortController; waiting: number; done: boolean }>();
const keptAnswers = 40;
/** After this long a request is given up, so that a live page asks again. */
const deadlineSeconds = 120;

function ask<T>(url: string, key: string): { answer: Promise<T>; leave: () => void } {
  let entry = kept.get(key);
  if (!entry) {
    const stop = new AbortController();
    const made = {
      answer: get(url, AbortSignal.any([stop.signal, AbortSignal.timeout(deadlineSeconds * 1000)])),
      stop,
      waiting: 0,
      done: false,
    };
    made.answer.then(
      () => (made.done = true),
      () => kept.get(key) === made && kept.delete(key),
    );
    kept.set(key, (entry = made));
    if (kept.size > keptAnswers) kept.delete(kept.keys().next().value!);
  }
  const shared = entry;
  shared.waiting++;
  const leave = () => {
    if (--shared.waiting > 0 || shared.done) return;
    if (kept.get(key) === shared) kept.delete(key);
    shared.stop.abort();
  };
  return { answer: shared.answer as Promise<T>, leave };
}

/** When each answer that is on its way was asked for. */
const waits = new Set<{ since: number }>();

/** Whether any answer is on its way. A live page waits for that, or a slow query would never finish. */
export const isBusy = () => waits.size > 0;

/** Seconds that the slowest of those answers has taken so far. */
export const longestWait = () => Math.max(0, ...[...waits].map((w) => (performance.now() - w.since) / 1000));

/** The part of a page's state that a route takes. It refuses any other parameter. */
const takenBy = (route: keyof Answers, state: Params): Params =>
  Object.fromEntries(Object.entries(state).filter(([name]) => parameters[route].split(" ").includes(name)));

/** Fetches a route, unless params is undefined. With once, only windows that come late make an open page fetch it again. */
export function useApi<R extends keyof Answers>(
  route: R,
  params: Params | undefined,
  once = false,
): Answer<Answers[R]> {
  const { stamp, opened, refreshes, backlog } = useView();
  const url = params && route + encode(takenBy(route, params));
  const key = `${url} ${once ? opened : stamp} ${params?.to ? backlog : ""}`;
  const [state, setState] = useState<{ key: string; question?: string; data?: Answers[R]; error?: Error }>();
  useEffect(() => {
    if (!url) return;
    const question = `${location.search} ${refreshes}`;
    let wanted = true;
    const { answer, leave } = ask<Answers[R]>(url, key);
    const wait = { since: performance.now() };
    waits.add(wait);
    void answer
      .then(
        (data) => wanted && setState({ key, data, question }),
        (e: Error) => wanted && setState({ key, error: e }),
      )
      .finally(() => waits.delete(wait));
    return () => {
      wanted = false;
      waits.delete(wait);
      leave();
    };
  }, [url, key, refreshes]);
  if (!url) return { loading: false };
  const loading = state?.key !== key;
  const outdated = loading && state?.question !== `${location.search} ${refreshes}`;
  const error = loading ? undefined : state.error;
  return { data: state?.data, error: error?.message, refused: error?.cause === 403, loading, outdated };
}
