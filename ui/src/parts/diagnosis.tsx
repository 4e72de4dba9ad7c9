// The first answer of each of a service's pages, in one place.
import type { ComponentChildren } from "preact";
import { useRef } from "preact/hooks";
import type { CallTrees, Finding, Series } from "../answers";
import { useApi, type Answer } from "../api";
import { clock, duration, errorRate, percent, plural, seconds, signed } from "../format";
import { findingFilter, leading } from "../pages/attributes";
import { here, link, param } from "../url";
import { useView } from "../view";
import { byImpact, useBreakdown } from "./breakdown";

import { Name } from "./panel";
import { Figure, Shifts, where } from "./stats";
import { caption, compared, pinned, within, type Comparison } from "./subject";
import { Origin } from "./tracelist";

/** These answers read whole models, so they do not follow each new window. */
function useSteady(c: Comparison): Comparison {
  const view = useView();
  const question = [location.search, c.since, c.region, view.refreshes].join();
  const kept = useRef({ question, c });
  const outgrown = c.focus.to - kept.current.c.focus.to > Math.min(300, (c.focus.to - c.focus.from) / 4);
  if (!c.series.loading && (question !== kept.current.question || outgrown)) kept.current = { question, c };
  return kept.current.c;
}

export function Diagnosis({ comparison, series }: { comparison: Comparison; series: Series }) {
  const c = useSteady(comparison);
  const attributes = useApi("attributes", compared(c), true);
  const findings = attributes.data && leading(attributes.data, series.onset?.shifts[0]?.measure);
  return (
    <section id="diagnosis" class="diagnosis" title={caption(c)}>
      <When c={comparison} onset={series.onset} />
      <Operation c={c} />
      <Card id="value" title="Attribute value" href={link("attributes")} answer={{ ...attributes, data: findings }}>
        {([f, other]) => (f ? <Value f={f} other={other} /> : <span class="muted">No value stands out.</span>)}
      </Card>
      <Card id="time" title="Where the time goes" href={link("trees")} answer={useApi("trees", compared(c), true)}>
        {(trees) => <Time trees={trees} />}
      </Card>
      <Stacks c={c} />
      <RealTrace c={c} finding={findings?.[0]} ready={!attributes.loading} />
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

const Long = ({ name }: { name: string }) => (
  <b>
    <Name name={name} />
  </b>
);

function When({ c, onset }: { c: Comparison; onset: Series["onset"] }) {
  const { regions } = useView();
  if (!onset) {
    return (
      <div id="card-when" class="panel card">
        <h3>When it began</h3>
        <b>No clear change</b>
        <span class="muted">
          {c.since ? `Split at ${clock(c.since)}, as you chose.` : "If it began earlier, widen the range."}
        </span>
      </div>
    );
  }
  const some = onset.regions.length > 0 && onset.regions.length < regions.length;
  return (
    <div id="card-when" class="panel card alarm">
      <h3>When it began</h3>
      <span>
        <b>
          <time dateTime={onset.start}>{clock(seconds(onset.start))}</time>
          {onset.end && `, over at ${clock(seconds(onset.end))}`}
        </b>{" "}
        in {some ? <a href={here({ region: onset.regions.join() })}>{where(onset)}</a> : where(onset)}
      </span>
      <span>
        <Shifts change={onset} />
        {onset.served && <span class="muted unbroken">of requests served</span>}
      </span>
    </div>
  );
}

function Operation({ c }: { c: Comparison }) {
  const answer = useBreakdown(c, "operation", true);
  const top = answer.data && byImpact(answer.data)[0];
  const href = here({ operation: top?.name, ...pinned(c) });
  const title = param("operation") ? "Operation" : top?.before ? "Operation hit hardest" : "Busiest operation";
  return (
    <Card id="operation" title={title} href={href} answer={answer}>
      {() =>
        top ? (
          <>
            <Long name={top.name} />
            <span>
              errors <Figure now={errorRate(top)} before={top.before && errorRate(top.before)} show={percent} />, p99{" "}
              <Figure now={top.p99_ns} before={top.before?.p99_ns} show={duration} />
            </span>
          </>
        ) : (
          <span class="muted">No spans.</span>
        )
      }
    </Card>
  );
}

function Value({ f, other }: { f: Finding; other?: Finding }) {
  return (
    <>
      <b class="cut" title={`${f.key} = ${f.value}`}>
        {f.key} = {f.value}
      </b>
      <span>
        {f.slowdown ? (
          <span>
            <b class="up">{f.slowdown.toFixed(1)}×</b> as slow as the rest
          </span>
        ) : (
          <span>
            <b class="up">{percent(f.error_rate)}</b> fail, against {percent(f.usual_error_rate)}
          </span>
        )}
        <span class="muted">
          {" "}
          · {percent(f.share)} of spans{f.standing && " · as before"}
        </span>
      </span>
      {other && !other.standing && (other.key !== f.key || other.value !== f.value) && (
        <span class="muted cut" title={`${other.key} = ${other.value}`}>
          Also {other.slowdown ? "slow" : "failing"}: {other.key} = {other.value}
        </span>
      )}
    </>
  );
}

function Time({ trees: { spots, now, before } }: { trees: CallTrees }) {
  const grew = !!before?.trees && now.mean_ns > 1.1 * before.mean_ns;
  const size = (s: (typeof spots)[number]) => s.now_ns - (grew ? s.before_ns : 0);
  const sorted = spots.toSorted((a, b) => size(b) - size(a));
  const service = sorted.find((s) => !s.operation);
  const operation = sorted.find((s) => s.operation && s.service === service?.service);
  if (!service || !operation || !now.mean_ns) return <span class="muted">No call trees.</span>;
  return (
    <>
      <b class="cut">{service.service === param("service") ? "This service itself" : service.service}</b>
      {grew ? (
        <span>
          <b class="up">{signed(size(service), duration)}</b> a request, of{" "}
          {signed(now.mean_ns - before.mean_ns, duration)}
        </span>
      ) : (
        <span>{percent(service.now_ns / now.mean_ns)} of the critical path</span>
      )}
      <span class="muted">
        <Name name={`most in ${operation.operation}`} />
      </span>
    </>
  );
}

/** A function's share must grow by this much to be called hot. */
const hot = 0.02;

function Stacks({ c }: { c: Comparison }) {
  const answer = useApi("profile", { ...compared(c), operation: "" }, true);
  const functions = answer.data?.functions ?? [];
  const growth = (f: (typeof functions)[number]) => f.self - f.self_before;
  const grown = answer.data?.root.before
    ? functions.toSorted((a, b) => growth(b) - growth(a)).find((f) => growth(f) >= hot)
    : undefined;
  const top = grown ?? functions.toSorted((a, b) => b.self - a.self)[0];
  return (
    <Card
      id="stacks"
      title={grown ? "Function that got hot" : "Hottest function"}
      href={link("profile", { find: top?.name })}
      answer={answer}
    >
      {({ root, type }) =>
        top && root.value ? (
          <>
            <Long name={top.name} />
            <span>
              <Figure now={top.self} before={grown?.self_before} show={percent} /> of {type === "cpu" ? "CPU" : "wall"}{" "}
              time
            </span>
            {!grown && root.before > 0 && <span class="muted">None grew by {100 * hot} points.</span>}
          </>
        ) : (
          <span class="muted">No profiles.</span>
        )
      }
    </Card>
  );
}

function RealTrace({ c, finding, ready }: { c: Comparison; finding?: Finding; ready: boolean }) {
  const filter = finding ? findingFilter(finding) : {};
  const answer = useApi("real", ready ? { ...within(c, c.focus), ...filter, limit: 5 } : undefined, true);
  const trace = answer.data?.traces.toSorted((a, b) => b.duration_ns - a.duration_ns)[0];
  const href = trace ? link("trace", { ...filter, id: trace.id }) : link("traces", filter);
  return (
    <Card
      id="trace"
      title={finding ? "A real trace with that value" : "A real trace"}
      href={href}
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
          <span class="muted">The center holds none. Click for regenerated ones.</span>
        )
      }
    </Card>
  );
}
