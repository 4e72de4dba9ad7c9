// Filters on dimensions, such as the environment or the status code.
import { useApi } from "../api";
import { whole } from "../format";
import { here, param, params } from "../url";
import { subject, useView } from "../view";
import { Menu } from "./header";
import { Await, Empty } from "./panel";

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

function Choices({ role }: { role?: string }) {
  return (
    <Await answer={useApi("keys", { ...subject(useView()), role })}>
      {({ dimensions }) =>
        dimensions.length === 0 ? (
          <Empty>These spans have no dimensions.</Empty>
        ) : (
          dimensions.map(({ key, values }) => (
            <details open={values.length <= 6}>
              <summary>{key}</summary>
              {values.map(({ value, spans }) => (
                <a class="ends" href={here(withValue(key, value))}>
                  <span class="cut">{value || "(none)"}</span> <span class="muted">{whole(spans)}</span>
                </a>
              ))}
            </details>
          ))
        )
      }
    </Await>
  );
}
