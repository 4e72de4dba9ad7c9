import type { ComponentChildren } from "preact";
import { useState } from "preact/hooks";
import { whole } from "../format";
import { go, here, param } from "../url";

export interface Column<T> {
  title: string;
  hint?: string;
  cell: (row: T) => ComponentChildren;
  /** Numbers sort largest first. Without this, the column cannot be sorted. */
  by?: (row: T) => number | string;
  /** A name takes the spare width, and is cut if it is longer. Figures are the default. */
  kind?: "name" | "text";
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
  /** The URL's parameter that holds the order. A minus before the title reverses it. */
  kept?: string;
}

export function Table<T>({ rows, columns: given, sort, size = 15, most, selected, kept }: Props<T>) {
  const [own, setOwn] = useState("");
  const chosen = kept ? param(kept) : own;
  const choose = (order: string) => (kept ? go(here({ [kept]: order }), true) : setOwn(order));
  const [shown, setShown] = useState(size);
  const [title, reversed] = [chosen.replace(/^-/, "") || sort, chosen.startsWith("-")];
  const columns = given.filter((c) => !!c);
  const by = columns.find((c) => c.title === title)?.by;
  const sorted = by ? rows.toSorted((a, b) => compare(by(a), by(b)) * (reversed ? -1 : 1)) : rows;
  const rising = (c: Column<T>) => (c.kind !== undefined) !== reversed;
  return (
    <div class="scroll">
      <table>
        <thead>
          <tr>
            {columns.map((c) => (
              <th
                class={c.kind}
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
                <td class={c.kind}>{c.cell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
      {rows.length > shown && (
        <button class="more" onClick={() => setShown(shown * 4)}>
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
