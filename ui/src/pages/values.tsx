// A service over time, by the values of one dimension or attribute.
import type { Answers, Row } from "../answers";
import { useApi } from "../api";
import { duration, percent, plural, rate, valueText } from "../format";
import { linesOf, palette, Plot, useTimeline, type Column } from "../parts/chart";
import { Await, Empty, Name, Notice, Panel } from "../parts/panel";
import { Flags, lacking, statsColumns } from "../parts/stats";
import { caption, compared, Roles, sameMoment, Subject, tracesOf, type Comparison } from "../parts/subject";
import { Table } from "../parts/table";
import { withValue } from "../parts/where";
import { here, param, valueFilter } from "../url";
import { useView } from "../view";

export const ValuesPage = () => <Subject>{(c) => <Values c={c} />}</Subject>;

function Values({ c }: { c: Comparison }) {
  const { from, to } = useView();
  const keys = useApi("keys", { ...compared(c), from, to });
  const { dimensions = [], attributes = [] } = keys.data ?? {};
  const varied = dimensions.filter((d) => d.values.length > 1).map((d) => d.key);
  const key = param("key") || (varied.find((k) => k.endsWith("status_code")) ?? varied[0] ?? attributes[0]);
  const answer = useApi(
    "values",
    key ? { ...compared(c), from, to, focus_from: c.focus.from, focus_to: c.focus.to, key } : undefined,
  );
  const choices = (title: string, names: string[]) =>
    names.length > 0 && (
      <div class="keys">
        <span class="muted">{title}</span>
        {names.map((name) => (
          <a href={here({ key: name })} aria-current={name === key}>
            {name}
          </a>
        ))}
      </div>
    );
  return (
    <>
      <Panel id="keys" title="Split by" tools={<Roles chosen={c.series.data?.role ?? ""} />}>
        <Await answer={keys}>
          {() => (
            <>
              {choices(
                "Dimensions",
                dimensions.map((d) => d.key),
              )}
              {choices("Attributes", attributes)}
              {keys.data?.sampled && (
                <span class="muted">
                  The attributes are those of a sample of the windows. A shorter range may show more.
                </span>
              )}
              {!key && <Empty>No dimensions that vary, and no attributes.</Empty>}
            </>
          )}
        </Await>
      </Panel>
      {key && <Await answer={answer}>{(v) => <ByValue c={c} name={key} v={v} />}</Await>}
    </>
  );
}

/** A row with no name is of the spans without the key, unless its role says that their value is empty. */
const label = ({ name, role }: { name: string; role?: string }) =>
  role === "unknown" ? "(not known)" : name || role ? valueText(name) : "(none)";

function ByValue({ c, name, v }: { c: Comparison; name: string; v: Answers["values"] }) {
  const timeline = useTimeline(v, c.since);
  if (!v.inexact && v.rows.every((r) => !v.dimension && !r.name && !r.role))
    return (
      <Empty>
        No such spans have {name} in {caption(c)}.
      </Empty>
    );
  const plot = (column: Column, title: string, show: (n: number) => string) => (
    <Plot
      id={column}
      title={v.total.estimated ? `${title}, estimated` : title}
      timeline={timeline}
      show={show}
      lines={v.curves.flatMap((curve, i) =>
        linesOf(curve, column, { label: label(curve), colour: palette[i]! }, timeline),
      )}
    />
  );
  const cell = (r: Row) => (
    <span class="line">
      {r.role === "unknown" || (!v.dimension && !r.name && !r.role) ? (
        <span class="muted">{label(r)}</span>
      ) : (
        <a
          href={
            v.dimension
              ? here({ ...withValue(name, r.name), ...sameMoment(c) })
              : tracesOf(c, valueFilter(name, r.name))
          }
          title={v.dimension ? "Keep only these spans" : "Show traces"}
        >
          <Name name={label(r)} />
        </a>
      )}
      <Flags row={r} />
    </span>
  );
  const note = [
    caption(c),
    lacking(v),
    v.compared && "greatest change first",
    v.rows.length > v.curves.length && `the charts have the first ${v.curves.length}`,
  ];
  return (
    <>
      {v.inexact && (
        <Notice level="warn">
          The models do not keep every value of {name} by request, so a count may be off, and a value may be missing.
        </Notice>
      )}
      {v.omitted && (
        <Notice level="warn">
          The table leaves out {plural(v.omitted, "value")}, which changed least and have the fewest spans.
        </Notice>
      )}
      <div class="charts halves">
        {plot("rate", `Rate by ${name}`, rate)}
        {plot("errors", "Error rate", percent)}
        {v.dimension && plot("p50", "p50", duration)}
        {v.dimension && plot("p99", "p99", duration)}
      </div>
      <Panel id="values" title={name} note={note.filter(Boolean).join(" · ")}>
        <Table
          rows={v.rows}
          columns={[
            { title: "Value", kind: "name", by: (r) => r.name, cell },
            ...statsColumns().filter((column) => v.dimension || (column && !column.title.startsWith("p"))),
          ]}
        />
      </Panel>
    </>
  );
}
