import { useApi } from "../api";
import { Coverage } from "../parts/coverage";
import { Await, Choice, Empty, Notice, Panel } from "../parts/panel";
import { Subject } from "../parts/subject";
import { TraceList } from "../parts/tracelist";
import { Dimensions } from "../parts/where";
import { go, here, param, type Params } from "../url";
import { subject, useView } from "../view";

/** The URL's filters on a span, besides its service and operation. */
const spanFilter = (): Params =>
  Object.fromEntries(
    ["min_duration", "max_duration", "errors", "key", "value", "empty"].map((name) => [name, param(name)]),
  );

export function Traces() {
  const view = useView();
  if (param("service")) return <Subject>{() => <Results />}</Subject>;
  return (
    <>
      {param("where") && (
        <div class="title">
          <Dimensions />
        </div>
      )}
      <Coverage range={view} />
      <Results />
    </>
  );
}

/** It searches the whole range, whatever the other tabs compare. */
function Results() {
  const filter = spanFilter();
  const params = { ...subject(useView()), ...filter, limit: param("limit") };
  const real = useApi("real", { ...params, kind: param("kept") });
  const regenerated = useApi("traces", { ...params, shape: param("shape") });
  const kinds = { "": "All", sample: "Sample", error: "Errors", slow: "Slowest", shape: "New shapes" };
  return (
    <>
      <Filters key={[...Object.values(filter), ...["operation", "limit"].map(param)].join("\n")} />
      {["served", "made"].includes(param("role")) && (
        <Notice level="info">
          Any of the service's spans may match, not only its{" "}
          {param("role") === "made" ? "calls made" : "requests served"}.
        </Notice>
      )}
      <div class="beside">
        <Panel id="real" title="Real traces" note="Only some are kept" tools={<Choice name="kept" options={kinds} />}>
          <Await answer={real}>
            {({ traces, notes }) => (
              <>
                {param("shape") && (
                  <Notice level="info">These may have any shape: only regenerated traces are searched by it.</Notice>
                )}
                {notes.map((note) => (
                  <Notice level="warn">{note}</Notice>
                ))}
                {traces.length ? (
                  <TraceList traces={traces} filter={filter} />
                ) : (
                  <Empty>
                    No real trace that the center holds matches. To fetch any recent one from the regions, paste its id
                    into the search box.
                  </Empty>
                )}
              </>
            )}
          </Await>
        </Panel>
        <Panel
          id="regenerated"
          title="Regenerated traces"
          note="Dealt from the model of all traffic, newest windows first"
          tools={
            param("shape") && (
              <a class="chip" href={here({ shape: "" })}>
                One shape ✕
              </a>
            )
          }
        >
          <Await answer={regenerated}>
            {({ traces, notes }) => (
              <>
                {notes.map((note) => (
                  <Notice level="warn">Some may be missing: {note}.</Notice>
                ))}
                {filter.key && traces.length > 0 && (
                  <Notice level="info">
                    A span of each trace matches. In windows that an earlier release stored or a slow link trimmed, the
                    rest of the trace often has other values. To follow one user's request, open a real trace.
                  </Notice>
                )}
                {traces.length ? (
                  <TraceList traces={traces} filter={filter} />
                ) : (
                  <Empty>
                    {notes.length
                      ? "The models cannot tell. See the real traces."
                      : "No span matches in the delivered windows."}
                  </Empty>
                )}
              </>
            )}
          </Await>
        </Panel>
      </div>
    </>
  );
}

function Filters() {
  const submit = (e: Event) => {
    e.preventDefault();
    const typed = Object.fromEntries(new FormData(e.currentTarget as HTMLFormElement)) as Record<string, string>;
    // Spaces around what is typed are a slip, but those that a link gave are part of it.
    const meant = Object.entries(typed).map(([name, text]) => [name, text === param(name) ? text : text.trim()]);
    const filters = Object.fromEntries(meant) as Params;
    go(here({ errors: "", empty: "", ...filters, ...(filters.value && { empty: "" }) }));
  };
  const check = (name: string, label: string) => (
    <label class="check">
      <input type="checkbox" name={name} value="1" defaultChecked={param(name) !== ""} /> {label}
    </label>
  );
  const field = (name: string, label: string, size: number, placeholder = "") => (
    <label>
      {label}
      <input name={name} size={size} placeholder={placeholder} defaultValue={param(name)} />
    </label>
  );
  return (
    <form id="filters" class="panel filters" onSubmit={submit}>
      {field("service", "Service", 20, "any")}
      {field("operation", "Operation", 28, "any")}
      {field("key", "Attribute", 18, "key")}
      {field("value", "equals", 14, param("empty") ? "(empty)" : "any value")}
      {check("empty", "Empty")}
      {field("min_duration", "At least", 6, "100ms")}
      {field("max_duration", "At most", 6, "2s")}
      {field("limit", "Limit", 3, "20")}
      {check("errors", "Failed")}
      <button class="primary">Search</button>
    </form>
  );
}
