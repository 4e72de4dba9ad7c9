import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { Detail, Span, Trace } from "../answers";
import { useApi } from "../api";
import { clock, dateTime, duration, hue, nanoseconds, percent, plural, seconds, valueText, whole } from "../format";
import { Fold, toggled, unfolded } from "../parts/fold";
import { Found, spanFilter } from "../parts/found";
import { Await, Badge, Empty, Name, Notice, Panel } from "../parts/panel";
import { Filter, matcher } from "../parts/search";
import { aboutReal, aboutRegenerated, Origin } from "../parts/tracelist";
import { about, go, here, link, param, params } from "../url";
import { chosenRegions, useView, type View } from "../view";

export function TracePage() {
  const ids = [param("id"), ...params("or")];
  const answer = useApi("trace", { ...spanFilter(), id: ids.join(), where: params("where") }, true);
  // An order's id can look like a trace's.
  const pasted = { value: param("pasted") };
  const missing = !!answer.error && !answer.refused;
  return (
    <>
      <OtherIDs />
      {missing && pasted.value && (
        <Panel id="found" title={`Spans with the value ${pasted.value}`} note="No trace was found with this id">
          <Found search={pasted} filter={pasted} opens />
        </Panel>
      )}
      <Await answer={answer}>{(trace) => <Waterfall key={trace.span_count} trace={trace} />}</Await>
      {missing && /^\d{15,20}$/.test(pasted.value) && (
        <Notice level="info">
          A decimal id, such as Datadog's, has 64 bits. If the trace's own id has 128, it cannot be found by that half.
        </Notice>
      )}
    </>
  );
}

/** The other traces that a pasted text names. Each is some ids to try, with commas between them. */
function OtherIDs() {
  const others = params("also");
  if (others.length === 0) return null;
  const own = [param("id"), ...params("or")].join();
  return (
    <Notice level="info">
      The text that you pasted also has{" "}
      {others.map((ids) => (
        <a class="spaced" href={link("trace", { id: ids, also: [own, ...others.filter((other) => other !== ids)] })}>
          {ids.replaceAll(",", " or ")}
        </a>
      ))}
    </Notice>
  );
}

/** All that a span says besides its names. */
const detailsOf = (s: Span, trace: Trace): Detail[] => [
  ...s.attributes,
  ...(trace.resources[s.resource] ?? []),
  ...(s.events ?? []).flatMap((e): Detail[] => [["otel.event.name", e.name], ...e.attributes]),
  ...(s.message ? [["otel.status_description", s.message] as Detail] : []),
];

/** Whether a span is one that the search which led here asked for. */
function sought(trace: Trace, view: View): (s: Span) => boolean {
  const given = ["service", "operation", "errors", "min_duration", "max_duration"].map((name) => param(name).trim());
  const [service, operation, errors, least = "", most = ""] = given;
  const asked = given.some(Boolean) || !!(param("key").trim() || param("value"));
  const regions = chosenRegions();
  const inRange = (s: Span) => {
    const window = (view.regions.find((r) => r.name === s.region)?.window_ns ?? 60e9) / 1e9;
    const start = Math.floor((seconds(trace.start) + (s.start_ns + s.duration_ns) / 1e9) / window) * window;
    return !param("to") || (start < view.to && start + window > view.from); // a live range has moved on since the search
  };
  return (s) =>
    asked &&
    !s.filtered &&
    (regions.length === 0 || regions.includes(s.region)) &&
    inRange(s) &&
    (!service || s.service === service) &&
    (!operation || s.operation === operation) &&
    (!errors || !!s.failed) &&
    !(s.duration_ns < nanoseconds(least) || s.duration_ns > nanoseconds(most));
}

/** How many rows are drawn at first. A browser needs seconds for 20,000. */
const rowsAtOnce = 1000;

/** Chooses the rows to draw. They jump to include the open one whenever another is opened, unless they have it already. */
function useRowsAround(open: number, count: number) {
  const [chosen, choose] = useState({ first: 0, end: rowsAtOnce, open: -1, count });
  let { first, end } = chosen.count === count || chosen.first < count ? chosen : { first: 0, end: rowsAtOnce };
  if (open >= 0 && open !== chosen.open && (open < first || open >= end)) {
    first = Math.max(0, open - rowsAtOnce / 10);
    end = first + rowsAtOnce;
  }
  useEffect(() => choose({ first, end, open, count }), [first, end, open, count]);
  const widen = (up: number, down: number) =>
    choose({ first: Math.max(0, first - up * (end - first)), end: end + down * (end - first), open, count });
  return { first, end, widen };
}

function Waterfall({ trace }: { trace: Trace }) {
  const { spans } = trace;
  const [folded, setFolded] = useState(new Set<number>());
  const [search, setSearch] = useState("");
  const isSought = sought(trace, useView());
  // Zipkin gives a client's span and its server's one id.
  const withID = (id: string) => spans.filter((s) => s.id === id);
  const chosen = param("span") ? withID(param("span"))[Number(param("nth"))] : undefined;
  const choose = (s: Span) => go(here({ span: s.id, nth: withID(s.id).indexOf(s) || "" }), true);
  const open = chosen ?? spans.filter(isSought).sort((a, b) => b.duration_ns - a.duration_ns)[0] ?? spans[0]!;
  const matches = matcher(search);
  const rows = search
    ? [...spans.keys()].filter((i) =>
        matches([spans[i]!.service, spans[i]!.operation, detailsOf(spans[i]!, trace)].join()),
      )
    : unfolded(spans, folded);
  const at = spans.indexOf(open);
  const { first, end, widen } = useRowsAround(rows.indexOf(at), rows.length);
  useEffect(() => document.querySelector(".span-row.selected")?.scrollIntoView({ block: "nearest" }), [at]);
  const nextFailure = spans.find((s, i) => s.failed && i > at) ?? spans.find((s) => s.failed);
  const reveal = (s: Span) => {
    setFolded(new Set());
    setSearch("");
    choose(s);
  };
  return (
    <>
      <div class="title">
        <Origin real={trace.real} />
        <h1>
          {trace.service} <span class="muted">{trace.operation}</span>
        </h1>
        <code id="trace-id">{trace.id}</code>
      </div>
      <div id="origin" class={`notice ${trace.real ? "real" : "regenerated"}`}>
        <b>{trace.real ? "A real trace." : "A regenerated trace."}</b> {trace.real ? aboutReal : aboutRegenerated}
        {trace.complete_through &&
          ` It is complete through ${clock(seconds(trace.complete_through))}. Later work is not included.`}
        {trace.kept && ` Kept as: ${trace.kept.join(", ")}.`}
      </div>
      {trace.fragments > 0 && (
        <Notice level="warn">Part of this trace is missing: {plural(trace.fragments, "span")} without a parent.</Notice>
      )}
      {trace.notes?.map((note) => (
        <Notice level="warn">{note}</Notice>
      ))}
      {spans.length < trace.span_count && (
        <Notice level="warn">
          Only {whole(spans.length)} spans are shown: the longest, those that failed or match the search, and those
          nearest the top.
        </Notice>
      )}
      {trace.coarsened && <Notice level="warn">Some of its spans come from a coarsened model.</Notice>}
      <div class="beside wide-first">
        <Panel
          id="waterfall"
          title={duration(trace.duration_ns)}
          note={`${dateTime(seconds(trace.start))} · ${plural(trace.span_count, "span")} · ${plural(trace.errors, "error")} · ${trace.regions.join(", ")}`}
          tools={
            <>
              {nextFailure && (
                <button id="next-error" onClick={() => reveal(nextFailure)}>
                  Next error
                </button>
              )}
              <Filter what="spans" text={search} set={setSearch} />
            </>
          }
        >
          <div class={`waterfall ${trace.real ? "" : "dealt"}`}>
            <div class="span-row head">
              <span>
                Span <Origin real={trace.real} />
              </span>
              <span>Region</span>
              <span title="The span's own time on the critical path">Critical</span>
              <span class="ends">
                {[0, 0.25, 0.5, 0.75, 1].map((share) => (
                  <span>{duration(share * trace.duration_ns)}</span>
                ))}
              </span>
            </div>
            {first > 0 && (
              <button class="more" onClick={() => widen(1, 0)}>
                Show earlier spans ({whole(first)} above)
              </button>
            )}
            {rows.length === 0 && <Empty>No span matches.</Empty>}
            {rows.slice(first, end).map((i) => (
              <SpanRow
                span={spans[i]!}
                total={trace.duration_ns}
                choose={() => choose(spans[i]!)}
                state={spans[i] === open ? "selected" : isSought(spans[i]!) ? "sought" : ""}
                fold={<Fold lines={spans} at={i} folded={folded} toggle={() => setFolded(toggled(folded, i))} />}
              />
            ))}
          </div>
          {rows.length > end && (
            <button class="more" onClick={() => widen(0, 3)}>
              Show more ({whole(rows.length - end)} below)
            </button>
          )}
        </Panel>
        <SpanDetails span={open} trace={trace} />
      </div>
    </>
  );
}

interface RowProps {
  span: Span;
  total: number;
  state: string;
  choose: () => void;
  fold: ComponentChildren;
}

function SpanRow({ span, total, state, choose, fold }: RowProps) {
  const share = (ns: number) => (100 * ns) / Math.max(total, 1);
  const [left, width] = [share(span.start_ns), share(span.duration_ns)];
  const label = left + width < 85 ? { left: `${left + width}%` } : { right: `${left > 15 ? 100 - left : 0}%` };
  return (
    <div class={`span-row ${state}`} onClick={choose}>
      <span class="line" style={{ paddingLeft: `${Math.min(span.depth, 24) * 8}px` }}>
        {fold}
        {span.failed && <Badge kind="error" />} {span.orphan && <Badge kind="incomplete">no parent</Badge>}{" "}
        <button class="plain">
          <Name service={span.service} name={span.operation} />
        </button>
      </span>
      <span class="cut muted">{span.region}</span>
      <span class={share(span.critical_ns) >= 10 ? "strong" : "muted"}>
        {share(span.critical_ns) >= 0.5 && percent(span.critical_ns / total)}
      </span>
      <span class="lane">
        <i
          class={span.failed ? "failed" : ""}
          style={{ left: `${left}%`, width: `${width}%`, "--hue": hue(span.service) }}
        />
        <small style={label}>{duration(span.duration_ns)}</small>
      </span>
    </div>
  );
}

function SpanDetails({ span, trace }: { span: Span; trace: Trace }) {
  const facts: Detail[] = [
    ["duration", duration(span.duration_ns)],
    ["starts after", duration(span.start_ns)],
    ["on the critical path", duration(span.critical_ns)],
    ["status", [span.failed ? "error" : "not failed", span.message].filter(Boolean).join(": ")],
    ["kind", span.kind],
    ["region", span.region],
    ["scope", span.scope ?? ""],
    ["span id", span.id],
  ];
  return (
    <aside id="span" class="panel">
      <h2>
        <a href={link("service", about(span.service))}>{span.service}</a>{" "}
        <a href={link("service", about(span.service, span.operation))}>{span.operation}</a>
      </h2>
      <Details details={facts.filter(([, value]) => value)} />
      <Details title="Attributes" details={span.attributes} />
      <Details title="Resource" details={trace.resources[span.resource] ?? []} />
      {span.events?.map((e) => (
        <Details title={`Event ${e.name}`} details={[["after", duration(e.at_ns)], ...e.attributes]} />
      ))}
      {span.links?.map((id) => (
        <p>
          Links to <a href={link("trace", { id })}>{id}</a>
        </p>
      ))}
    </aside>
  );
}

function Details({ title, details }: { title?: string; details: Detail[] }) {
  const isValue = (value: string) =>
    param("value") ? value === param("value") || (!!param("inside") && value.includes(param("value"))) : !!param("key");
  const style = ([key, value]: Detail) =>
    (key === param("key") || !param("key")) && isValue(value)
      ? "sought"
      : value.startsWith("[tracefold: ")
        ? "muted"
        : "";
  return (
    <>
      {title && details.length > 0 && <h3>{title}</h3>}
      <dl>
        {details.map((d) => (
          <div class={style(d)}>
            <dt>{d[0]}</dt>
            <dd>{valueText(d[1])}</dd>
          </div>
        ))}
      </dl>
    </>
  );
}
