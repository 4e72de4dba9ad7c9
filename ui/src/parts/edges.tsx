// The exact counts of a service's edges: the spans that callers sent, and those that callees received.
import type { Edge, Edges, End } from "../answers";
import { useApi } from "../api";
import { duration, few, period, whole } from "../format";
import { go, here, param, params, spansServices } from "../url";
import { Await, Badge, Empty, Name, Panel } from "./panel";
import { Filter, matcher } from "./search";
import { compared, type Comparison } from "./subject";
import { Table, type Column } from "./table";

/** Fetches the edges to a service, or those from it. The two ends of a call may be in any regions, so it takes all. */
export const useEdges = (c: Comparison | undefined, callers: boolean) =>
  useApi(
    "edges",
    c && { ...compared(c), where: params("where").filter(spansServices), callers: String(callers), peers: "true" },
  );

/** Says why the number of calls of an edge may be wrong, given its rows. */
export function Doubts({ of }: { of: Edge[] }) {
  const reasons = new Set(of.flatMap((e) => e.doubts?.map((d) => d.reason) ?? []));
  return reasons.size === 0 ? null : (
    <Badge kind="incomplete" title={[...reasons].join("\n")}>
      in doubt
    </Badge>
  );
}

/** The rows that one edge has in the regions. */
type Rows = [Edge, ...Edge[]];

const key = (e: Edge) =>
  JSON.stringify([e.caller, e.callee, e.caller_type, e.callee_type?.replace("host", "") || null]);

function byEdge(answer: Edges): Rows[] {
  const groups = new Map<string, Rows>();
  for (const e of [...answer.edges, ...(answer.edges_without_calls ?? [])]) {
    groups.set(key(e), [e, ...(groups.get(key(e)) ?? [])]);
  }
  return [...groups.values()];
}

const sum = <T,>(all: T[], value: (each: T) => number | undefined) => all.reduce((n, e) => n + (value(e) ?? 0), 0);

function Count({ count, failed }: { count: number; failed: number }) {
  return (
    <>
      {whole(count)}
      {failed > 0 && <b class="up"> · {whole(failed)} failed</b>}
    </>
  );
}

const total = (ends: End[]) => ({ count: sum(ends, (e) => e.count), failed: sum(ends, (e) => e.errors) });

function Figures({ ends }: { ends: End[] }) {
  const nested = ends.flatMap((e) => e.nested ?? []);
  const slowest = Math.max(0, ...ends.map((e) => e.p99_ns ?? 0));
  const own = total(ends);
  if (own.count === 0 && nested.length === 0) return <>–</>;
  return (
    <>
      <Count {...own} />
      {ends.some((e) => e.coarsened) && <Badge kind="coarsened" title="The model gave up detail of these spans" />}
      <div class="muted">
        {ends.some((e) => e.estimate) && `≈ ${whole(sum(ends, (e) => (e.estimate ?? e).count))} unsampled · `}
        p99 {duration(slowest)}
      </div>
      {nested.length > 0 && (
        <div class="muted" title="Spans under another of this end, such as attempts or a driver's queries">
          nested: <Count {...total(nested)} />
        </div>
      )}
    </>
  );
}

function endColumn(title: string, hint: string, end: "sent" | "received" | "polls"): Column<Rows> {
  const ends = (rows: Rows) => rows.flatMap((e) => e[end] ?? []);
  return {
    title,
    hint: `${hint}. The p99 is that of the slowest region.`,
    by: (rows) => total(ends(rows)).count,
    cell: (rows) => <Figures ends={ends(rows)} />,
  };
}

function Ends({ rows }: { rows: Rows }) {
  const [{ caller, callee, caller_type, callee_type }] = rows;
  const type = caller_type ?? callee_type;
  return (
    <span class="line">
      <Name name={`${caller} → ${callee}`} />
      {type && <Badge kind={type} />}
      <Doubts of={rows} />
    </span>
  );
}

const calls = (rows: Rows) => ({ count: sum(rows, (e) => e.calls), failed: sum(rows, (e) => e.failed) });

function EdgeTable({ rows, exact }: { rows: Rows[]; exact: boolean }) {
  return (
    <Table
      rows={rows}
      size={12}
      columns={[
        { title: "Edge", kind: "name", by: ([e]) => `${e.caller} ${e.callee}`, cell: (r) => <Ends rows={r} /> },
        {
          title: "Calls",
          minor: true,
          hint: "How many calls the spans seem to trace, as Callers and Callees have it",
          by: (r) => calls(r).count,
          cell: (r) => <Count {...calls(r)} />,
        },
        exact && endColumn("Sent", "The caller's spans that name the callee", "sent"),
        exact && endColumn("Received", "The callee's spans that the caller called", "received"),
        exact && rows.some((r) => r.some((e) => e.polls)) && endColumn("Polls", "The callee's receive spans", "polls"),
      ]}
    />
  );
}

export function SentAndReceived({ c }: { c: Comparison }) {
  const [gets, makes] = [useEdges(c, true), useEdges(c, false)];
  const without = [gets, makes].flatMap((a) => a.data?.without_exact_counts?.map((r) => r.region) ?? []);
  const busiest = (answer: Edges | undefined) =>
    (answer ? byEdge(answer) : []).toSorted((a, b) => calls(b).count - calls(a).count);
  // An edge from the service to itself is in both answers.
  const rows = [...new Map([...busiest(gets.data), ...busiest(makes.data)].map((r) => [key(r[0]), r])).values()];
  const filter = param("ends_find");
  const matches = matcher(filter);
  const note = [
    period(c.focus),
    "of the whole service, in all regions",
    without.length > 0 && `not known, as an earlier release summed part of this time in ${few([...new Set(without)])}`,
  ];
  return (
    <Panel
      id="ends"
      title="Sent and received"
      note={note.filter(Boolean).join(" · ")}
      tools={
        (rows.length > 12 || filter) && (
          <Filter what="edges" text={filter} set={(text) => go(here({ ends_find: text }), true)} />
        )
      }
    >
      <Await answer={gets.data ? makes : gets}>
        {() =>
          rows.length === 0 ? (
            <Empty>None in the delivered windows.</Empty>
          ) : (
            <EdgeTable rows={rows.filter(([e]) => matches(`${e.caller} ${e.callee}`))} exact={without.length === 0} />
          )
        }
      </Await>
    </Panel>
  );
}
