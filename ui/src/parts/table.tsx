import type { ComponentChildren } from "preact";
import { useContext } from "preact/hooks";
import { whole } from "../format";
import { go, here, param } from "../url";
import { Empty, PanelID } from "./panel";

export interface Column<T> {
  title: string;
  hint?: string;
  cell: (row: T) => ComponentChildren;
  /** Numbers sort largest first. Without this, the column cannot be sorted. */
  by?: (row: T) => number | string;
  /** A name takes the spare width, and is cut if it is longer. Figures are the default. */
  kind?: "name" | "text";
  /** Whether a narrow table leaves it out, so that the others fit. */
  minor?: boolean;
}

interface Props<T> {
  rows: T[];
  columns: (Column<T> | false | undefined)[];
  /** The title of the column that sorts at first. By default rows keep their order. */
  sort?: string;
  /** How many rows show at first. */
  size?: number;
  /** The most rows that the center lists. */
  most?: number;
  selected?: (row: T) => boolean;
  /** Names the URL's parameters for its order and its length. By default it is the panel's id. */
  id?: string;
}

export function Table<T>({ rows, columns: given, sort, size = 15, most, selected, id }: Props<T>) {
  const panel = useContext(PanelID);
  const [orderParameter, rowsParameter] = [`${id ?? panel}_sort`, `${id ?? panel}_rows`];
  const chosen = param(orderParameter); // a column's title, after a minus if it is reversed
  const choose = (order: string) => go(here({ [orderParameter]: order }), true);
  const shown = Math.max(size, Number(param(rowsParameter)) || 0);
  const [title, reversed] = [chosen.replace(/^-/, "") || sort, chosen.startsWith("-")];
  const columns = given.filter((c) => !!c);
  const by = columns.find((c) => c.title === title)?.by;
  const sorted = by ? rows.toSorted((a, b) => compare(by(a), by(b)) * (reversed ? -1 : 1)) : rows;
  const rising = (c: Column<T>) => (c.kind !== undefined) !== reversed;
  const style = (c: Column<T>) => [c.kind, c.minor && c.title !== title && "minor"].filter(Boolean).join(" ");
  return (
    <div class="scroll">
      <table>
        <thead>
          <tr>
            {columns.map((c) => (
              <th
                class={style(c)}
                title={c.hint}
                aria-sort={c.title !== title ? undefined : rising(c) ? "ascending" : "descending"}
              >
                {c.by ? (
                  <button onClick={() => choose((c.title === title && !reversed ? "-" : "") + c.title)}>
                    {c.title}
                  </button>
                ) : (
                  c.title
                )}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {sorted.slice(0, shown).map((row) => (
            <tr class={selected?.(row) ? "selected" : undefined}>
              {columns.map((c) => (
                <td class={style(c)}>{c.cell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length === 0 && <Empty>Nothing matches.</Empty>}
      {rows.length > shown && (
        <button class="more" onClick={() => go(here({ [rowsParameter]: shown * 4 }), true)}>
          Show more ({whole(shown)} of {whole(rows.length)})
        </button>
      )}
      {rows.length === most && <p class="muted">Only the first {most} are listed. There may be more.</p>}
    </div>
  );
}

function compare(a: number | string, b: number | string): number {
  if (typeof a === "string") return a.localeCompare(String(b));
  return a === b ? 0 : a < Number(b) ? 1 : -1;
}
