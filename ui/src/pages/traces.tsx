import type { ComponentChildren } from "preact";
import { useApi } from "../api";
import { duration } from "../format";
import { Coverage } from "../parts/coverage";
import { Filters } from "../parts/filters";
import { Found, searchOf, spanFilter } from "../parts/found";
import { Await, Choice, Empty, Notice, Panel } from "../parts/panel";
import { Subject } from "../parts/subject";
import { TraceList } from "../parts/tracelist";
import { Dimensions } from "../parts/where";
import { here, link, param } from "../url";
import { subject, useView } from "../view";

export function Traces() {
  const view = useView();
  if (param("service")) return <Subject>{(c) => <Results slower={<Slower role={c.series.data?.role} />} />}</Subject>;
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

/** A link to the slowest hundredth of the service's spans. */
function Slower({ role }: { role?: string }) {
  const p99 = useApi("breakdown", { ...subject(useView()), role, by: "region" }).data?.total.p99_ns;
  if (!p99 || param("min_duration") || param("max_duration")) return null;
  return <a href={here({ min_duration: duration(p99) })}>Find those slower than p99, {duration(p99)}</a>;
}

/** It searches the whole range, whatever the other tabs compare. */
function Results({ slower }: { slower?: ComponentChildren }) {
  const filter = spanFilter();
  const view = useView();
  const params = { ...subject(view), ...filter, limit: param("limit") };
  const real = useApi("real", { ...params, kind: param("kept") });
  const regenerated = useApi("traces", { ...params, shape: param("shape") });
  const kinds = { "": "All", sample: "Sample", error: "Errors", slow: "Slowest", shape: "New shapes" };
  return (
    <>
      <Filters />
      {["served", "made"].includes(param("role")) && (
        <Notice level="info">
          Any of the service's spans may match, not only its{" "}
          {param("role") === "made" ? "calls made" : "requests served"}.
        </Notice>
      )}
      <div class="beside">
        <Panel
          id="real"
          title="Real traces"
          note={
            <>
              The center keeps only some. <a href={link("search", filter)}>Search every span</a>
            </>
          }
          tools={<Choice name="kept" options={kinds} />}
        >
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
                  <TraceList traces={traces} filter={filter} slower={slower} />
                ) : param("kept") ? (
                  <Empty>No real trace of this kind matches.</Empty>
                ) : (
                  <Found search={searchOf(view)} filter={filter} />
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
                  <TraceList traces={traces} filter={filter} slower={slower} />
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
