// Filters on dimensions, such as the environment or the status code.
import { useState } from "preact/hooks";
import { useApi } from "../api";
import { plural, whole } from "../format";
import { here, param, params } from "../url";
import { subject, useView } from "../view";
import { Menu } from "./header";
import { Await, Empty, Omitted } from "./panel";
import { Filter, matcher } from "./search";

/** The URL's filters with one more, which replaces any of the same key. */
export const withValue = (key: string, value: string) => ({
  where: [...params("where").filter((w) => !w.startsWith(`${key}=`)), `${key}=${value}`],
});

export function Dimensions({ role }: { role?: string }) {
  const chosen = params("where");
  return (
    <>
      {chosen.map((w) => (
        <a class="chip" href={here({ where: chosen.filter((other) => other !== w) })} title="Remove this filter">
          {w.replace("=", " = ")}
          {w.indexOf("=") === w.length - 1 && "(none)"} ✕
        </a>
      ))}
      {param("service") && (
        <Menu id="where" label="Filter">
          <Choices role={role} />
        </Menu>
      )}
    </>
  );
}

/** A dimension with more values than this is folded at first. */
const fewValues = 6;

function Choices({ role }: { role?: string }) {
  const [find, setFind] = useState("");
  const matches = matcher(find);
  return (
    <Await answer={useApi("keys", { ...subject(useView()), role })}>
      {({ dimensions }) => (
        <>
          {dimensions.length === 0 && <Empty>These spans have no dimensions.</Empty>}
          {dimensions.some((d) => d.values.length > fewValues) && <Filter what="values" text={find} set={setFind} />}
          {dimensions.map(({ key, values, omitted }) => {
            const found = values.filter((v) => matches(v.value));
            return (
              <details open={found.length > 0 && (found.length <= fewValues || !!find)}>
                <summary>
                  {key} {found.length > fewValues && <span class="muted">({plural(found.length, "value")})</span>}
                </summary>
                {found.map(({ value, spans }) => (
                  <a class="ends" href={here(withValue(key, value))}>
                    <span class="cut">{value || "(none)"}</span> <span class="muted">{whole(spans)}</span>
                  </a>
                ))}
                <Omitted count={omitted} noun="value" why="with fewer spans" />
              </details>
            );
          })}
        </>
      )}
    </Await>
  );
}
