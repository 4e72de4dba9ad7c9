// The first answer of each of a service's pages, in one place. A card about a change shows only what the center could vouch for.
import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import type { CallTrees, Change, Finding, Row, Shift, Spot } from "../answers";
import { useApi, type Answer } from "../api";
import { clock, duration, few, percent, plural, seconds, signed } from "../format";
import { findingFilter, isCause, leading, slowdown, slowPart, weighted } from "../pages/attributes";
import { encode, here, link, param, params, type Params } from "../url";
import { useView } from "../view";
import { Name } from "./panel";
import { allUnknown, byHarm, causedShift, isLatency, pair, Shifts, tellApart, What, When, Where } from "./stats";
import { caption, compared, sameMoment, tracesOf, within, type Comparison } from "./subject";
import { Origin } from "./tracelist";

/** These answers read whole models, so they do not follow each new window. */
function useSteady(c: Comparison): Comparison {
  const view = useView();
  const question = [
    location.search,
    c.since,
    c.base?.from,
    c.change?.end,
    c.region,
    view.refreshes,
    view.backlog,
  ].join();
  const kept = useRef({ question, c });
  const outgrown = c.focus.to - kept.current.c.focus.to > Math.min(300, (c.focus.to - c.focus.from) / 4);
  if (!c.loading && (question !== kept.current.question || outgrown)) kept.current = { question, c };
  return kept.current.c;
}

/** The operation that the cards are about: the page's, or the one in which the change shows. */
const operationOf = (c: Comparison) => c.change?.operation ?? param("operation");

export function Diagnosis({ comparison }: { comparison: Comparison }) {
  const c = useSteady(comparison);
  const operation = operationOf(c);
  const attributes = useApi("attributes", { ...compared(c), operation }, true);
  const findings = attributes.data && leading(attributes.data, c.change);
  return (
    <section id="diagnosis" class="diagnosis" title={caption(c)}>
      <Began c={comparison} />
      {comparison.base && <Operation c={comparison} />}
      <Card
        id="value"
        title="Attribute value"
        href={link("attributes", { operation })}
        answer={{ ...attributes, data: findings }}
      >
        {([f, other]) =>
          f ? (
            <Value f={f} other={other} change={comparison.change} />
          ) : comparison.change?.cause ? (
            <Cause change={comparison.change} cause={comparison.change.cause} />
          ) : (
            <Nothing c={c}>
              {attributes.data?.models ? "No value stands out." : "No window of this range has a model."}
            </Nothing>
          )
        }
      </Card>
      {c.base && (!c.change || c.change.shifts.some(isLatency)) && <Time c={c} />}
      {c.base && <Stacks c={c} />}
      <Example c={c} finding={findings?.[0]} ready={!attributes.loading} />
    </section>
  );
}

interface CardProps<T> {
  id: string;
  title: string;
  href: string;
  answer: Answer<T>;
  children: (data: T) => ComponentChildren;
}

function Card<T>({ id, title, href, answer: { data, error, loading, outdated }, children }: CardProps<T>) {
  return (
    <a
      id={`card-${id}`}
      class={outdated && data ? "panel card outdated" : "panel card"}
      href={href}
      aria-busy={loading}
    >
      <h3>{title}</h3>
      {error ? <span class="up">{error}</span> : data ? children(data) : <span class="muted">Loading…</span>}
    </a>
  );
}

/** Says that nothing was found, but not of the regions that delivered too little to say. */
function Nothing({ c, children }: { c: Comparison; children: ComponentChildren }) {
  const all = useView().regions.map((r) => r.name);
  const regions = c.region ? c.region.split(",") : all;
  const { data } = c.changes;
  const unknown = regions.filter((name) => data?.unknown.concat(data.comparison?.unknown ?? []).includes(name));
  if (unknown.length === 0) return <span class="muted">{children}</span>;
  // A region that is left out of the comparison has no part in what was looked at, whatever else it delivered.
  const some =
    unknown.length < regions.length &&
    c.series.data?.regions.some(
      (r) => regions.includes(r.name) && !data?.comparison?.unknown.includes(r.name) && r.rate.some(Boolean),
    );
  return (
    <span class="muted">
      Unknown in {few(unknown)}, which delivered too little.
      {some && <> In what came: {children}</>}
    </span>
  );
}

const Long = ({ name }: { name: string }) => (
  <b>
    <Name name={name} />
  </b>
);

export function Began({ c: { change: chosen, changes, since } }: { c: Comparison }) {
  const { data, error } = changes;
  const blind = allUnknown(useView(), data?.unknown);
  const change = chosen ?? (since ? undefined : data?.changes[0]); // another baseline does not undo a change
  const all = data?.changes.filter((other) => other !== change) ?? [];
  const others = all.filter((o, i) => i < 2 || !o.end || param("earlier"));
  return (
    <div id="card-when" class={change && !change.end ? "panel card alarm" : "panel card"}>
      <h3>When it began</h3>
      {change ? (
        <>
          <span>
            <b>
              <When change={change} />
            </b>{" "}
            in <Where change={change} />
          </span>
          <span>
            <What change={change} />
            {change.shifts.some((s) => s.measure === "refused") && <a href={link("values")}>Whose requests?</a>}
          </span>
        </>
      ) : error ? (
        <span class="up">{error}</span>
      ) : (
        <>
          <b>
            {since
              ? `Split at ${clock(since)}`
              : blind || (data?.judged ? "No clear change" : "Too few windows to tell")}
          </b>
          {!!data?.unknown.length && (since ?? !blind) && <span class="muted">Unknown in {few(data.unknown)}.</span>}
        </>
      )}
      {others.map((other) => (
        <a
          class="cut"
          href={here({ since: seconds(other.start), around: "", vs: "", ...tellApart(other, data?.changes ?? []) })}
        >
          Also <When change={other} /> in <Where change={other} />: <What change={other} />
        </a>
      ))}
      {others.length < all.length && <a href={here({ earlier: 1 })}>And {all.length - others.length} more, now over</a>}
    </div>
  );
}

/** The operations that changed, that whose change hurt most requests first. */
function useHardestHit(c: Comparison, once: boolean): Answer<Row[]> {
  const answer = useApi("breakdown", c.base && { ...compared(c), by: "operation" }, once);
  return { ...answer, data: answer.data && byHarm(answer.data.rows).filter((r) => r.harmed) };
}

/** A row's figures that got worse. Of the percentiles it has one: the change's, or else the lowest. */
function worsened(row?: Row, change?: Change): Shift[] {
  const all = row?.shifts?.filter((s) => s.measure !== "rate" && s.after > s.before) ?? [];
  const percentile = all.find((s) => s.measure === change?.shifts.find(isLatency)?.measure) ?? all.find(isLatency);
  return all.filter((s) => !isLatency(s) || s === percentile);
}

/** It follows each window, as the card beside it and the tables do, so that all give one figure. */
function Operation({ c }: { c: Comparison }) {
  const answer = useHardestHit(c, false);
  const top = answer.data?.[0];
  const href = here({ operation: top?.name ?? operationOf(c), ...sameMoment(c) });
  return (
    <Card id="operation" title="Operation hit hardest" href={href} answer={answer}>
      {() =>
        top ? (
          <>
            <Long name={top.name} />
            <span>
              <Shifts shifts={worsened(top, c.change)} />
            </span>
          </>
        ) : c.change?.operation ? (
          <>
            <Long name={c.change.operation} />
            <span>
              <Shifts shifts={c.change.shifts} fromStart={c.change.new} />
            </span>
          </>
        ) : (
          <Nothing c={c}>None by itself clearly fails more or is slower.</Nothing>
        )
      }
    </Card>
  );
}

/** Under this, a value stands out by its slowest spans alone. */
const clearlySlower = 1.25;

/** A change keeps its cause in the sums, which outlast the models that findings come from. */
function Cause({ change, cause }: { change: Change; cause: NonNullable<Change["cause"]> }) {
  const shift = causedShift(change);
  return (
    <>
      <b class="cut" title={pair(cause)}>
        {pair(cause)}
      </b>
      <span>{shift && <Shifts shifts={[shift]} fromStart={change.new} />}</span>
    </>
  );
}

function Value({ f, other, change }: { f: Finding; other?: Finding; change?: Change }) {
  // The change's own figure follows each window, and the finding's does not.
  const latest =
    isCause(f, change) && !f.slowdown && !f.all_spans && change?.shifts.find((s) => s.measure === "errors");
  return (
    <>
      <b class="cut" title={pair(f)}>
        {pair(f)}
      </b>
      <span>
        {f.slowdown && f.slowdown < clearlySlower ? (
          <span>Some are slow{!!f.p99_ns && `: p99 ${duration(f.p99_ns)}`}</span>
        ) : f.slowdown ? (
          <span>
            <b class="up">{slowdown(f)}</b> as slow as {f.new ? "before it appeared" : "the rest"}
            {slowPart(f)}
          </span>
        ) : (
          <span>
            <b class="up">{weighted(f, latest ? latest.after : f.error_rate)}</b> {f.all_spans && "of all its spans "}
            fail, against {weighted(f, f.usual_error_rate)} {f.new ? "before it appeared" : "of the others"}
          </span>
        )}
        {!!f.slowdown && f.all_spans && ", counting spans of every role"}
        <span class="muted"> · {weighted(f, f.share)} of spans</span>
      </span>
      {other && (other.key !== f.key || other.value !== f.value) && (
        <span class="muted cut" title={pair(other)}>
          Also {other.slowdown ? "slow" : "failing"}: {pair(other)}
        </span>
      )}
    </>
  );
}

const added = (s: Spot) => s.now_ns - s.before_ns;

/** The service whose operations grew most, by its own work and by waiting. It must explain a good part of all that grew. */
function culprit({ spots }: CallTrees) {
  const grown = spots.filter((s) => s.operation && s.grew && added(s) > 0).sort((a, b) => added(b) - added(a));
  const sum = (some: Spot[]) => some.reduce((ns, s) => ns + added(s), 0);
  const [top = []] = grown.map((s) => grown.filter((o) => o.service === s.service)).sort((a, b) => sum(b) - sum(a));
  if (!top[0] || sum(top) < sum(grown) / 3) return undefined;
  // The figures are the service's own in the table of call trees, which counts what got quicker too.
  const totals = spots.filter((s) => !s.operation && s.service === top[0]?.service);
  const [own, waiting] = [sum(totals.filter((s) => !s.waiting)), sum(totals.filter((s) => s.waiting))];
  return own > 0 || waiting > 0 ? { ...top[0], own, waiting } : undefined;
}

function Time({ c }: { c: Comparison }) {
  const operation = operationOf(c);
  const answer = useApi("trees", { ...compared(c), operation }, true);
  return (
    <Card id="time" title="Where the time went" href={link("trees", { operation })} answer={answer}>
      {(trees) => {
        const found = culprit(trees);
        if (!found) return <Nothing c={c}>No one place clearly takes longer.</Nothing>;
        const { service, operation, own, waiting } = found;
        const [works, waits] = [own >= waiting / 3, waiting >= own / 3];
        const name = service === param("service") ? "This service itself" : service;
        // A call that got slower can take the critical path from a parallel one, and so gain more of it than the request grew.
        const grew = trees.now.mean_ns - (trees.before?.mean_ns ?? 0);
        const exceeds = (works ? own : 0) + (waits ? waiting : 0) > 1.1 * grew;
        return (
          <>
            <b class="cut">{works ? name : `Waiting for calls that ${service} makes`}</b>
            <span>
              <b class="up">{signed(works ? own : waiting, duration)}</b>{" "}
              {exceeds ? "on the critical path" : "a request"}
              {works && waits && `, and ${signed(waiting, duration)} waiting for its calls`}
              {exceeds && `. A whole request takes ${signed(grew, duration)}`}
            </span>
            <span class="muted">
              <Name name={`most in ${operation}`} />
            </span>
          </>
        );
      }}
    </Card>
  );
}

function Stacks({ c }: { c: Comparison }) {
  const answer = useApi("profile", { ...compared(c), operation: "" }, true);
  const href = link("profile", { find: answer.data?.hot?.name, operation: "" });
  return (
    <Card id="stacks" title="Function that got hot" href={href} answer={answer}>
      {({ root, type, hot }) =>
        hot ? (
          <>
            <Long name={hot.name} />
            <span>
              <span class="muted">{percent(hot.total_before)} → </span>
              <b class="up">{percent(hot.total)}</b> of {type === "cpu" ? "CPU" : "wall"} time, with what it calls
            </span>
            {(param("operation") || params("where").length > 0) && <span class="muted">In the whole service.</span>}
          </>
        ) : (
          <Nothing c={c}>{root.value && root.before ? "None clearly did." : "No profiles to compare."}</Nothing>
        )
      }
    </Card>
  );
}

/** Selects the spans that show a shift. */
function showing(shift?: Shift): Params {
  if (shift && isLatency(shift)) return { min_duration: duration(shift.after) };
  return { errors: shift?.measure === "errors" ? 1 : "", refused: shift?.measure === "refused" ? 1 : "" };
}

const alike = (a: Shift, b: Shift) => a.measure === b.measure || (isLatency(a) && isLatency(b));

/** A real trace that shows the change: one that failed, or was as slow, in the operation that was hit hardest. */
function Example({ c, finding, ready }: { c: Comparison; finding?: Finding; ready: boolean }) {
  const operations = useHardestHit(c, true);
  const harm = c.change?.shifts.find((s) => s.measure !== "rate") ?? worsened(operations.data?.[0])[0];
  const own = (r?: Row) => worsened(r, c.change).find((s) => harm && alike(s, harm));
  const hit = operations.data?.find(own);
  const inAll = { operation: operationOf(c), ...showing(harm) };
  const inHit = hit ? { operation: hit.name, ...showing(own(hit)) } : inAll;
  const withValue = finding ? [inHit, inAll].map((f) => ({ ...f, ...findingFilter(finding), ...(harm && f) })) : [];
  const filters = [...new Map([...withValue, inHit].map((f) => [encode(f), f])).values()];
  const served = c.series.data?.role === "served" && !finding?.all_spans;
  return <RealTrace c={c} filters={filters} kind={served ? "served" : ""} ready={ready && !operations.loading} />;
}

/** Shows a trace that passes the first of some filters which any passes. */
function RealTrace(props: { c: Comparison; filters: Params[]; kind: string; ready: boolean }) {
  const { c, filters, kind, ready } = props;
  const [filter = {}, ...wider] = filters;
  const answer = useApi("real", ready ? { ...within(c, c.focus), ...filter, kind, limit: 5 } : undefined, true);
  const trace = answer.data?.traces.toSorted((a, b) => b.duration_ns - a.duration_ns)[0];
  if (answer.data && !answer.loading && !trace && wider.length > 0) return <RealTrace {...props} filters={wider} />;
  const linked = { ...filter, refused: "" };
  return (
    <Card
      id="trace"
      title={filter.key ? "A real trace with that value" : "A real trace"}
      href={trace ? link("trace", { ...linked, id: trace.id }) : tracesOf(c, linked)}
      answer={{ ...answer, loading: answer.loading || !ready }}
    >
      {() =>
        trace ? (
          <>
            <Long name={trace.operation} />
            <span>
              <Origin real /> {clock(seconds(trace.start))}, {duration(trace.duration_ns)},{" "}
              {plural(trace.errors, "error")}
            </span>
          </>
        ) : (
          <span class="muted">The center holds none that shows it. Click for regenerated ones.</span>
        )
      }
    </Card>
  );
}
