import { useState } from "preact/hooks";
import type { CallTrees, Census, Novelty, Path, Shape, Spot } from "../answers";
import { useApi } from "../api";
import { amount, duration, errorRate, few, percent, plural, signed, whole } from "../format";
import { Fold, toggled, unfolded } from "../parts/fold";
import { Await, Badge, Choice, Empty, Meter, Name, Notice, Omitted, Panel } from "../parts/panel";
import { aboutEstimates, Figure, lacking } from "../parts/stats";
import { caption, compared, linkTo, Subject, tracesOf, type Comparison } from "../parts/subject";
import { Table } from "../parts/table";
import { between, here, param } from "../url";

export const TreesPage = () => <Subject>{(c) => <Trees c={c} />}</Subject>;

const basis = (c: Census) => `${plural(c.trees, "request")} in ${c.read} of ${plural(c.models, "model")}`;

function Trees({ c }: { c: Comparison }) {
  return (
    <Await answer={useApi("trees", compared(c))}>
      {(t) => {
        if (t.now.trees === 0) {
          return (
            <Empty>
              No call trees in {t.now.read < t.now.models && `${t.now.read} models of `}
              {caption(c)}.
              {c.series.data?.total.rate.some(Boolean) &&
                t.now.read === t.now.models &&
                " Spans of a coarsened or expired model have counts but no trees."}
            </Empty>
          );
        }
        const before = t.before?.trees ? t.before : undefined;
        return (
          <>
            {t.before && !before && (
              <Notice level="warn">The baseline has no call trees, so nothing is compared.</Notice>
            )}
            {t.late && (
              <Notice level="warn">
                In one of the two ranges, spans of {few(t.late, "service")} came after their callers'. Those trees lack
                them, and count their time as waiting.
              </Notice>
            )}
            {param("role") === "made" && (
              <Notice level="info">
                These trees begin at any of the service's spans, not only at the calls that it makes.
              </Notice>
            )}
            <div id="basis">
              A request takes <b>{duration(t.now.mean_ns)}</b> on average
              {before && (
                <>
                  , against <b>{duration(before.mean_ns)}</b> before
                </>
              )}
              .{" "}
              {(t.now.estimated || before?.estimated) && (
                <Badge kind="sampled" title={aboutEstimates}>
                  estimated
                </Badge>
              )}{" "}
              <span class="muted">
                From {basis(t.now)}
                {before && `, against ${basis(before)}`}
                {t.only && `, of ${few(t.only)} alone`}
                {lacking(t) && `, ${lacking(t)}`}. Critical paths are estimates, from{" "}
                {plural(t.now.dealt, "regenerated tree")}.
              </span>
            </div>
            <div class="beside names">
              <Spots
                id="by-service"
                title="Critical path by service"
                spots={t.spots.filter((s) => !s.operation)}
                omitted={t.omitted_services}
                trees={t}
                c={c}
              />
              <Spots
                id="by-operation"
                title="Critical path by operation"
                spots={t.spots.filter((s) => s.operation)}
                omitted={t.omitted_operations}
                trees={t}
                c={c}
              />
            </div>
            <Panel
              id="paths"
              title="Call tree"
              note="All shapes merged. Critical paths are averages over all requests. A call to another region counts as waiting in the caller."
            >
              <PathTable
                key={t.paths.map((p) => [p.depth, p.service, p.operation]).join()}
                paths={t.paths}
                compare={!!before}
                c={c}
              />
              <Omitted count={t.omitted_entries} noun="operation" why="with less time. Open one from the summary" />
            </Panel>
            <Shapes trees={t} compare={!!before} c={c} />
          </>
        );
      }}
    </Await>
  );
}

const Novel = (n: Novelty) => (
  <>
    {n.new && <Badge kind="new" title="No model of the baseline has it" />}
    {n.gone && (
      <Badge kind="pending" title="Only the baseline has it">
        gone
      </Badge>
    )}
    {n.unsampled && (
      <Badge kind="weak" title="The baseline's models that were read lack it. The others may have it">
        not in the sample
      </Badge>
    )}
  </>
);

/** It has a colour only if it is sure and not small. */
function Difference({ ns, of, sure }: { ns: number; of: number; sure?: boolean }) {
  return (
    <span class={!sure || Math.abs(ns) < 0.02 * of ? "muted" : ns > 0 ? "up strong" : "down"}>
      {signed(ns, duration)}
    </span>
  );
}

/** How many rows by change it takes to show the one with the most time. */
function rankOfLargest(spots: Spot[]) {
  const change = (s?: Spot) => (s ? s.now_ns - s.before_ns : 0);
  const [largest] = spots.toSorted((a, b) => b.now_ns - a.now_ns);
  return spots.filter((s) => change(s) >= change(largest)).length;
}

interface SpotsProps {
  id: string;
  title: string;
  spots: Spot[];
  omitted?: number;
  trees: CallTrees;
  c: Comparison;
}

function Spots({ id, title, spots, omitted, trees, c }: SpotsProps) {
  const compare = !!trees.before?.trees;
  const mean = trees.now.mean_ns || 1;
  return (
    <Panel id={id} title={title} note="Own time, per request">
      <Table
        rows={spots}
        size={Math.max(6, compare ? rankOfLargest(spots) : 0)}
        sort={compare ? "Change" : "Time"}
        columns={[
          {
            title: id === "by-service" ? "Service" : "Operation",
            kind: "name",
            cell: (s) => (
              <span class="line">
                <a href={linkTo(c, s.service, s.operation)}>
                  <Name service={s.service} name={s.operation} />
                </a>
                {s.waiting && <Badge kind="waiting" title="For something that sends no spans here" />}
              </span>
            ),
          },
          { title: "Share", cell: (s) => <Meter share={s.now_ns / mean}>{percent(s.now_ns / mean)}</Meter> },
          { title: "Time", by: (s) => s.now_ns, cell: (s) => duration(s.now_ns) },
          compare && {
            title: "Change",
            by: (s) => s.now_ns - s.before_ns,
            cell: (s) => <Difference ns={s.now_ns - s.before_ns} of={mean} sure={s.grew} />,
          },
        ]}
      />
      <Omitted count={omitted} noun={id === "by-service" ? "service" : "operation"} why="with less time" />
    </Panel>
  );
}

interface PathsProps {
  id?: string;
  paths: Path[];
  compare?: boolean;
  c: Comparison;
}

function PathTable({ id, paths, compare = false, c }: PathsProps) {
  const total = paths.reduce((sum, p) => sum + (p.depth === 0 ? p.now.critical_ns : 0), 0) || 1;
  // At first, only the branches that take much of the time are open.
  const [folded, setFolded] = useState(
    () => new Set(paths.length > 25 ? [...paths.keys()].filter((i) => paths[i]!.now.critical_ns < 0.05 * total) : []),
  );
  const rows = unfolded(paths, folded).map((i) => ({ ...paths[i]!, i }));
  const time = (p: Path, q: "p50" | "p99") =>
    p.now.timed ? <Figure now={p.now[`${q}_ns`]} of={q} shifts={p.shifts} show={duration} /> : "–";
  return (
    <Table
      id={id}
      rows={rows}
      size={20}
      columns={[
        {
          title: "Operation",
          kind: "name",
          cell: (p) => (
            <span class="line" style={{ paddingLeft: `${Math.min(p.depth, 24) * 12}px` }}>
              <Fold lines={paths} at={p.i} folded={folded} toggle={() => setFolded(toggled(folded, p.i))} />
              <a href={linkTo(c, p.service, p.operation)}>
                <Name service={p.service} name={p.operation} />
              </a>
              <Novel {...p} />
              {p.omitted && (
                <span class="muted" title="Calls that take too little time to list">
                  +{p.omitted} small
                </span>
              )}
            </span>
          ),
        },
        {
          title: "Calls",
          minor: true,
          hint: "For each call of its parent",
          cell: (p) => <Figure now={p.now.calls} of="rate" shifts={p.shifts} show={amount} />,
        },
        {
          title: "Errors",
          cell: (p) => (p.gone ? "–" : <Figure now={errorRate(p.now)} of="errors" shifts={p.shifts} show={percent} />),
        },
        { title: "p50", minor: true, cell: (p) => time(p, "p50") },
        { title: "p99", cell: (p) => time(p, "p99") },
        {
          title: "Critical path",
          hint: "With everything below it",
          cell: (p) => (
            <Meter share={p.now.critical_ns / total}>{p.now.timed ? duration(p.now.critical_ns) : "–"}</Meter>
          ),
        },
        {
          title: "Own",
          minor: true,
          hint: "On the critical path, without its children",
          cell: (p) => (p.now.timed ? duration(p.now.own_ns) : "–"),
        },
        compare && {
          title: "Change",
          hint: "Of the critical path, with everything below it",
          cell: (p) => (
            <Difference ns={p.now.critical_ns - (p.before?.critical_ns ?? 0)} of={total} sure={!!(p.new ?? p.shifts)} />
          ),
        },
      ]}
    />
  );
}

/** Tells a shape from the most frequent with its entry, or if it is that one, lists its calls. */
function marks(shape: Shape, all: Shape[]): string {
  const calls = (s: Shape) => {
    const found = new Map<string, number>();
    for (const p of s.paths) {
      const name = p.service === param("service") ? p.operation : `${p.service} ${p.operation}`;
      found.set(name, (found.get(name) ?? 0) + p.now.count / s.trees);
      if (p.now.errors) found.set(`failed ${name}`, (found.get(`failed ${name}`) ?? 0) + p.now.errors / s.trees);
    }
    return found;
  };
  const usual = all.find((s) => s.paths[0]!.operation === shape.paths[0]!.operation)!;
  const [own, other] = [calls(shape), calls(usual)];
  if (usual === shape) return [...own.keys()].slice(1).join(", ") || "no calls";
  const more = (name: string) => (own.get(name) ?? 0) - (other.get(name) ?? 0);
  const differing = [...new Set([...own.keys(), ...other.keys()])].filter(more);
  return (
    differing.map((name) => `${signed(more(name), whole)} ${name}`).join(", ") || "the same calls, arranged otherwise"
  );
}

function Shapes({ trees, compare, c }: { trees: CallTrees; compare: boolean; c: Comparison }) {
  const only = compare ? (["new", "gone"] as const).find((kind) => kind === param("shapes")) : undefined;
  const shapes = trees.shapes.filter((s) => !only || s[only]);
  const chosen = shapes.find((s) => s.id === param("shape")) ?? shapes[0];
  const shown = (chosen?.gone && c.base) || c.focus;
  const top = (s: Shape) => s.paths[0]!;
  const time = (s: Shape, q: "p50_ns" | "p99_ns") => (top(s).now.timed ? duration(top(s).now[q]) : "–");
  const cut = (["new", "gone"] as const).map((kind) => {
    const listed = trees.shapes.filter((s) => s[kind]).length;
    return listed < trees[kind] ? ` · ${listed} of the ${whole(trees[kind])} ${kind} ones are listed` : "";
  });
  const choices = { "": "All", new: `New (${whole(trees.new)})`, gone: `Gone (${whole(trees.gone)})` };
  return (
    <Panel
      id="shapes"
      title="Shapes"
      note={`The most frequent${compare ? ", new, gone and changed" : ""} of ${whole(trees.now.distinct)}${cut.join("")}`}
      tools={compare && <Choice name="shapes" options={choices} />}
    >
      {!chosen ? (
        <Empty>No shape is surely {only}. Rare ones may be missing from either range by chance.</Empty>
      ) : (
        <>
          <Table
            rows={shapes}
            size={10}
            sort="Share"
            selected={(s) => s === chosen}
            columns={[
              {
                title: "Entry",
                kind: "name",
                cell: (s) => (
                  <span class="line">
                    <a href={here({ shape: s.id })}>
                      <Name name={top(s).operation} />
                    </a>
                    <Novel {...s} />
                    {s.paths.some((p) => p.now.errors) && <Badge kind="error" />}
                  </span>
                ),
              },
              {
                title: "Calls",
                hint: "Against the most frequent shape with that entry",
                kind: "text",
                cell: (s) => (
                  <span class="short">
                    <Name name={marks(s, trees.shapes)} />
                  </span>
                ),
              },
              { title: "Spans", minor: true, by: (s) => s.spans, cell: (s) => whole(s.spans) },
              { title: "Share", by: (s) => s.share, cell: (s) => <Meter share={s.share}>{percent(s.share)}</Meter> },
              compare && {
                title: "Change",
                by: (s) => s.share - s.share_before,
                cell: (s) => (s.unsampled ? "–" : signed(s.share - s.share_before, percent)),
              },
              { title: "p50", minor: true, by: (s) => top(s).now.p50_ns, cell: (s) => time(s, "p50_ns") },
              { title: "p99", by: (s) => top(s).now.p99_ns, cell: (s) => time(s, "p99_ns") },
            ]}
          />
          <h3>
            The chosen shape: {plural(chosen.trees, "request")}
            {chosen.gone && " of the baseline"}
            {!top(chosen).now.timed && <span class="muted">. None was regenerated, so it has no times.</span>}{" "}
            <a
              href={tracesOf(c, {
                ...between(shown.from, shown.to),
                operation: top(chosen).operation,
                shape: chosen.id,
              })}
            >
              Show traces
            </a>
          </h3>
          <PathTable id="shape" key={chosen.id} paths={chosen.paths} c={c} />
        </>
      )}
    </Panel>
  );
}
