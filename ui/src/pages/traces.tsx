import { useApi } from "../api";
import { Coverage } from "../parts/coverage";
import { Await, Empty, Panel } from "../parts/panel";
import { aboutRegenerated, TraceList } from "../parts/tracelist";
import { go, here, param, type Params } from "../url";
import { subject, useView } from "../view";

/** The URL's filters on a span, besides its service and operation. */
export const spanFilter = (): Params =>
  Object.fromEntries(["min", "max", "errors", "key", "value"].map((name) => [name, param(name)]));

export function Traces() {
  const view = useView();
  const filter = spanFilter();
  const answer = useApi("traces", { ...subject(view), ...filter, limit: param("limit") });
  return (
    <>
      <Coverage range={view} />
      <Filters key={location.search} />
      <Panel id="regenerated" title="Regenerated traces" note={aboutRegenerated}>
        <Await answer={answer}>
          {({ traces }) =>
            traces.length ? <TraceList traces={traces} filter={filter} /> : <Empty>No span matches.</Empty>
          }
        </Await>
      </Panel>
    </>
  );
}

function Filters() {
  const submit = (e: Event) => {
    e.preventDefault();
    go(here({ errors: "", ...(Object.fromEntries(new FormData(e.currentTarget as HTMLFormElement)) as Params) }));
  };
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
      {field("value", "equals", 14, "value")}
      {field("min", "At least", 6, "100ms")}
      {field("max", "At most", 6, "2s")}
      {field("limit", "Limit", 3, "20")}
      <label class="check">
        <input type="checkbox" name="errors" value="1" defaultChecked={param("errors") !== ""} /> Failed
      </label>
      <button class="primary">Search</button>
    </form>
  );
}
