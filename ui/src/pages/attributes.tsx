import type { Answers, Change, Finding, Shift } from "../answers";
import { useApi } from "../api";
import { duration, percent, valueText, whole } from "../format";
import { Await, Badge, Empty, Meter, Name, Panel } from "../parts/panel";
import { aboutEstimates, causedShift, isLatency } from "../parts/stats";
import { caption, compared, Subject, tracesOf, type Comparison } from "../parts/subject";
import { Table, type Column } from "../parts/table";
import { between, valueFilter, type Params } from "../url";

/** Selects the spans that a finding is about. */
export const findingFilter = (f: Finding): Params => ({ ...valueFilter(f.key, f.value), errors: f.slowdown ? "" : 1 });

/** Shows one of a finding's shares, marked if it is an estimate. */
export const weighted = (f: Finding, share: number) => (f.estimated ? "≈ " : "") + percent(share);

export const slowdown = (f: Finding) => `${(f.when_slow ?? f.slowdown)?.toFixed(1)}×`;

/** Says which spans a slowdown is of, unless it is of them all. */
export const slowPart = (f: Finding) => (f.slow_share ? ` in ${percent(f.slow_share)} of its spans` : "");

/** A link to the spans that a finding counts. Those of a slow value are its slow ones. */
const examples = (c: Comparison, f: Finding) =>
  tracesOf(c, {
    ...findingFilter(f),
    ...between(c.focus.from, c.focus.to),
    min_duration: f.p99_ns ? duration(f.p99_ns / 2) : "",
  });

/** Thousands of values are tried, and the spans of a burst share many, so chance reaches this far. */
const weak = (f: Finding) => f.evidence < 25;

/** Whether a change is about this value. */
export const isCause = (f: Finding, change?: Change) => f.key === change?.cause?.key && f.value === change.cause.value;

/** The likeliest new cause of failures and of slowness. Given a change, it is only of those that it has. */
export function leading({ failing, slow }: Answers["attributes"], change?: Change): Finding[] {
  const first = (list: Finding[], shift?: Shift) =>
    list.find((f) => change && shift === causedShift(change) && isCause(f, change)) ??
    list.find((f) => !f.symptom && !weak(f) && !f.standing);
  if (!change) return [failing, slow].flatMap((list) => first(list) ?? []).sort((a, b) => b.evidence - a.evidence);
  return change.shifts.flatMap((s) => {
    // Requests also get slow by retrying calls that fail, and no value is slow then.
    if (isLatency(s)) return first(slow, s) ?? first(failing, s) ?? [];
    return (s.measure === "errors" && first(failing, s)) || [];
  });
}

export const AttributesPage = () => <Subject>{(c) => <Findings c={c} />}</Subject>;

function Findings({ c }: { c: Comparison }) {
  const answer = useApi("attributes", compared(c));
  const { read = 0, models = 0 } = answer.data ?? {};
  const sampled = c.series.data?.estimated;
  const note = caption(c) + (read < models ? ` · from ${read} of its ${models} models` : "");
  return (
    <>
      <Panel
        id="failing"
        title="What is different about the failing spans"
        note={note}
        tools={sampled && <Badge kind="sampled" title={aboutEstimates} />}
      >
        <Await answer={answer}>
          {({ failing }) => (
            <Ranking
              c={c}
              findings={failing}
              none={
                models ? "No value goes with errors more than chance would." : "No window of this range has a model."
              }
              columns={[
                { title: "Errors", minor: true, by: (f) => f.errors, cell: (f) => whole(f.errors) },
                {
                  title: "Error rate",
                  by: (f) => f.error_rate,
                  cell: (f) => (
                    <Meter level="bad" share={f.symptom ? 0 : f.error_rate}>
                      {weighted(f, f.error_rate)}
                    </Meter>
                  ),
                },
                {
                  title: "Others",
                  hint: "Of the other spans of the same operations",
                  cell: (f) => weighted(f, f.usual_error_rate),
                },
              ]}
            />
          )}
        </Await>
      </Panel>
      <Panel
        id="slow"
        title="What is different about the slow spans"
        note={note + (sampled ? " · times are of the spans received, not weighted" : "")}
      >
        <Await answer={answer}>
          {({ slow }) => (
            <Ranking
              c={c}
              findings={slow}
              none={
                models ? "No value goes with slowness more than chance would." : "No window of this range has a model."
              }
              columns={[
                {
                  title: "Slowdown",
                  hint: "Against other spans of the same operations",
                  by: (f) => f.when_slow ?? f.slowdown ?? 1,
                  cell: (f) => (
                    <Meter level="bad" share={Math.log2(f.slowdown ?? 1) / 4}>
                      {slowdown(f) + slowPart(f)}
                    </Meter>
                  ),
                },
                { title: "p99", by: (f) => f.p99_ns ?? 0, cell: (f) => (f.p99_ns ? duration(f.p99_ns) : "–") },
              ]}
            />
          )}
        </Await>
      </Panel>
    </>
  );
}

function Ranking({
  c,
  findings,
  columns,
  none,
}: {
  c: Comparison;
  findings: Finding[];
  columns: Column<Finding>[];
  none: string;
}) {
  if (findings.length === 0) return <Empty>{none}</Empty>;
  const most = Math.max(...findings.filter((f) => !f.symptom).map((f) => f.evidence), 100);
  return (
    <Table
      rows={findings}
      size={8}
      most={100}
      columns={[
        {
          title: "Attribute",
          kind: "name",
          cell: (f) => (
            <span class="line">
              <a href={examples(c, f)}>
                <Name service={f.key} name={`= ${valueText(f.value)}`} />
              </a>
              {f.symptom && <Badge kind="symptom" title="It restates the outcome, so it ranks last" />}
              {f.new && <Badge kind="new" title="It came after the baseline, and is compared with that" />}
              {f.all_spans && (
                <Badge kind="pending" title="Its figures also count the service's other spans">
                  all spans
                </Badge>
              )}
              {weak(f) && !f.symptom && <Badge kind="weak" title="It may well be chance" />}
              {f.standing && (
                <Badge kind="pending" title="It stood out about as much in the baseline">
                  as before
                </Badge>
              )}
            </span>
          ),
        },
        { title: "Spans", minor: true, by: (f) => f.spans, cell: (f) => whole(f.spans) },
        { title: "Share", hint: "Of all spans", by: (f) => f.share, cell: (f) => weighted(f, f.share) },
        ...columns,
        {
          title: "Evidence",
          hint: "Minus the logarithm of the odds that chance alone did this",
          by: (f) => f.evidence,
          cell: (f) => <Meter share={f.symptom ? 0 : f.evidence / most}>{whole(f.evidence)}</Meter>,
        },
      ]}
    />
  );
}
