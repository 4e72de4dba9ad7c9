// A search of every span that the regions hold, with its results as they come.
import { useEffect, useState } from "preact/hooks";
import type { Time } from "../answers";
import { lines, type Answer } from "../api";
import { clock, period, seconds } from "../format";
import { encode, go, link, param, params, type Params } from "../url";
import { useView, type View } from "../view";
import { Await, Empty, Meter, Notice } from "./panel";
import { Table } from "./table";
import { TraceList } from "./tracelist";

interface Match {
  trace_id: string;
  service: string;
  operation: string;
  start: Time;
  duration_ns: number;
  spans: number;
  errors: number;
  regions: string[];
  partial: boolean;
  fetching?: boolean;
}

interface Covered {
  region: string;
  state: keyof typeof states;
  held_from?: Time;
  searched_from?: Time;
  searched_to?: Time;
  gaps: { why: string }[];
  dropped_keys?: string[];
}

interface Results {
  traces: Match[];
  regions: Covered[];
  /** Why it is not complete. Those that begin with a region's name repeat what its entry says. */
  notes: string[];
  done: boolean;
}

const states = {
  searching: "Searching…",
  finished: "Finished",
  limit: "Stopped, as enough were found",
  budget: "Stopped, as its time ran out",
  unreachable: "Could not be asked",
};

/** The URL's filters on a span, besides its service and operation. */
export const spanFilter = (): Params =>
  Object.fromEntries(
    ["min_duration", "max_duration", "errors", "key", "value", "empty", "inside"].map((name) => [name, param(name)]),
  );

/** The search that the URL asks for, as the API takes it. A range that reaches back from now has no end. */
export function searchOf(view: View): Params {
  const [key, value] = [param("key").trim(), param("value")];
  const duration = (name: string) => param(name).replaceAll(" ", "").replace("min", "m");
  return {
    ...Object.fromEntries(["service", "operation", "region", "errors", "limit", "budget"].map((n) => [n, param(n)])),
    ...(!param("anytime") && { from: view.from, to: view.last ? "" : view.to }),
    ...(key
      ? { attr: value || param("empty") ? `${key}=${value}` : key }
      : { [param("inside") ? "contains" : "value"]: value }),
    min_duration: duration("min_duration"),
    max_duration: duration("max_duration"),
    where: params("where"),
  };
}

/** The last search that finished, for going back to it. */
let finished: { key: string; data: Results } | undefined;

function useSearch(search: Params): Answer<Results> {
  const url = `tracefold/v1/search${encode({ ...search, stream: 1 })}`;
  const key = `${url} ${useView().opened}`;
  const [state, setState] = useState<{ key: string; data?: Results; error?: string }>();
  useEffect(() => {
    if (finished?.key === key) return setState(finished);
    const stop = new AbortController();
    lines<Results>(url, stop.signal, (data) => {
      setState({ key, data });
      if (data.done) finished = { key, data };
      return data.done;
    }).catch((e: Error) => stop.signal.aborted || setState({ key, error: e.message }));
    return () => stop.abort();
  }, [url, key]);
  const { data, error } = state?.key === key ? state : {};
  return { data, error, loading: !data?.done };
}

interface FoundProps {
  search: Params;
  /** What the trace's page is to point out. */
  filter: Params;
  /** Whether to go straight to the trace if it is the only one. */
  opens?: boolean;
}

export function Found({ search, filter, opens }: FoundProps) {
  const answer = useSearch(search);
  const [view, range] = [useView(), search.from !== undefined];
  const { traces = [], regions = [], notes = [], done } = answer.data ?? {};
  const ofCenter = notes.filter((note) => !regions.some((r) => note.startsWith(`${r.region}: `)));
  // A search of any time always begins before the rings do, which matters only if it finds nothing.
  const since = range ? view.from : done && traces.length === 0 ? 0 : Infinity;
  const ofRegions = regions.flatMap((r) => warnings(r, since));
  const whole = regions.every((r) => r.state === "finished" && r.gaps.length === 0);
  const only = opens && done && whole && traces.length === 1 && link("trace", { ...filter, id: traces[0]!.trace_id });
  const again = (changes: Params) =>
    link("search", {
      ...filter,
      anytime: range ? "" : 1,
      limit: param("limit"),
      ...changes,
    });
  useEffect(() => void (only && go(only, true)), [only]);
  return (
    <Await answer={answer}>
      {() => (
        <>
          {[...ofRegions, ...ofCenter.map((note) => `Some may be missing: ${note}.`)].map((text) => (
            <Notice level="warn">{text}</Notice>
          ))}
          {regions.some((r) => r.state === "budget") && (
            <Notice level="warn">
              The search's time ran out. Name a service or a value, or choose a shorter range.{" "}
              {!param("budget") && <a href={again({ budget: "2m" })}>Search for two minutes</a>}
            </Notice>
          )}
          {traces.length > 0 ? (
            <TraceList traces={traces.map(summary)} filter={filter} />
          ) : (
            <Empty>
              {done
                ? `No span matches in the times that were searched${range ? `, within ${period(view)}` : ""}. `
                : "Searching…"}
              {done && range && (
                <a class="spaced" href={again({ anytime: 1 })}>
                  Search at any time
                </a>
              )}
              {done && search.value && (
                <a href={again({ inside: 1 })} title="This reads every span, so it is much quicker with a service">
                  Look inside longer values, such as URLs
                </a>
              )}
            </Empty>
          )}
          <Regions regions={regions} from={range ? view.from : 0} />
        </>
      )}
    </Await>
  );
}

const warnings = (r: Covered, since: number) =>
  [
    ...(r.held_from && r.state !== "limit" && since < seconds(r.held_from)
      ? [`it holds every span only since ${clock(seconds(r.held_from))}`]
      : []),
    ...r.gaps.map((gap) => gap.why),
    ...(r.dropped_keys ?? []).map((key) => `it drops the key ${key}, so no span has it`),
  ].map((why) => `Not all of ${r.region} was searched: ${why}.`);

const summary = (m: Match) => ({
  ...m,
  id: m.trace_id,
  real: true,
  span_count: m.spans,
  kept: m.fetching ? ["fetching its other spans…"] : [],
  fragments: 0,
  coarsened: false,
});

/** The share of the time that a region holds which it has searched. */
function progress({ state, held_from, searched_from, searched_to }: Covered) {
  if (state === "finished") return 1;
  if (!held_from || !searched_from || !searched_to) return 0;
  return (seconds(searched_to) - seconds(searched_from)) / (seconds(searched_to) - seconds(held_from));
}

/** A region reports how far it has read, but no span from before the range's start can match. */
function Regions({ regions, from }: { regions: Covered[]; from: number }) {
  const time = (t?: Time, least = 0) => (t ? clock(Math.max(seconds(t), least)) : "");
  return (
    <div class="searched">
      <Table
        rows={regions}
        size={100}
        columns={[
          { title: "Region", kind: "text", cell: (r) => r.region },
          { title: "Search", kind: "text", cell: (r) => states[r.state] },
          {
            title: "Searched",
            hint: "The spans that arrived in this time",
            cell: (r) => (
              <Meter share={progress(r)}>
                {r.searched_from && `${time(r.searched_from, from)}–${time(r.searched_to)}`}
              </Meter>
            ),
          },
          { title: "Holds spans since", cell: (r) => time(r.held_from) },
        ]}
      />
    </div>
  );
}
