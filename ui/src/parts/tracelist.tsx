import type { ComponentChildren } from "preact";
import type { TraceSummary } from "../answers";
import { clock, duration, plural, seconds, whole } from "../format";
import { here, link, page, param, type Params } from "../url";
import { Badge, Meter, Name } from "./panel";
import { Table } from "./table";

export const aboutReal = "These spans were really sent, and are shown as they came.";
export const aboutRegenerated =
  "Dealt from the model. Shapes, durations and frequent values follow real traffic, but this request never happened, and its ids are in no log.";

export function Origin({ real }: { real: boolean }) {
  return real ? <Badge kind="real" title={aboutReal} /> : <Badge kind="regenerated" title={aboutRegenerated} />;
}

/** How many traces the center lists by default, and at most. */
const [usualLimit, greatestLimit] = [20, 200];

interface Props {
  traces: TraceSummary[];
  /** The trace's page points out the spans that pass it. */
  filter: Params;
  /** Leads to slow traces, which a list that is cut rarely has. */
  slower?: ComponentChildren;
}

export function TraceList({ traces, filter, slower }: Props) {
  const limit = Number(param("limit")) || usualLimit;
  return (
    <>
      {traces.length >= limit && (
        <p class="omitted muted">
          The list stops at {plural(limit, "recent trace")}, and sorting orders only these. More may match.{" "}
          {limit < greatestLimit && page() !== "trace" && (
            <a class="spaced" href={here({ limit: greatestLimit })}>
              List {greatestLimit}
            </a>
          )}
          {slower}
        </p>
      )}
      <Rows traces={traces} filter={filter} />
    </>
  );
}

function Rows({ traces, filter }: Props) {
  const longest = Math.max(1, ...traces.map((t) => t.duration_ns));
  return (
    <Table
      rows={traces}
      size={greatestLimit}
      columns={[
        {
          title: "Trace",
          kind: "name",
          cell: (t) => (
            <>
              <a href={link("trace", { ...filter, id: t.id })}>
                <Name service={t.service} name={t.operation} />
              </a>
              <span class="muted">
                <Origin real={t.real} />{" "}
                {t.partial && (
                  <Badge kind="incomplete" title="Some of its spans are missing">
                    partial
                  </Badge>
                )}{" "}
                {[t.regions.join(", "), t.kept?.join(", ")].filter(Boolean).join(" · ")}
              </span>
            </>
          ),
        },
        { title: "Start", by: (t) => seconds(t.start), cell: (t) => clock(seconds(t.start)) },
        { title: "Spans", minor: true, by: (t) => t.span_count, cell: (t) => whole(t.span_count) },
        { title: "Errors", by: (t) => t.errors, cell: (t) => (t.errors ? <b class="up">{whole(t.errors)}</b> : "") },
        {
          title: "Duration",
          by: (t) => t.duration_ns,
          cell: (t) => <Meter share={t.duration_ns / longest}>{duration(t.duration_ns)}</Meter>,
        },
      ]}
    />
  );
}
