// Trees that are listed depth first, and whose branches fold.

type Lines = { depth: number }[];

/** The indexes of the lines that are not under a folded one. */
export function unfolded(lines: Lines, folded: Set<number>): number[] {
  let hiddenBelow = Infinity;
  return [...lines.keys()].filter((i) => {
    const { depth } = lines[i]!;
    if (depth > hiddenBelow) return false;
    hiddenBelow = folded.has(i) ? depth : Infinity;
    return true;
  });
}

export const toggled = (set: Set<number>, i: number) =>
  new Set(set.has(i) ? [...set].filter((j) => j !== i) : [...set, i]);

export function Fold({
  lines,
  at,
  folded,
  toggle,
}: {
  lines: Lines;
  at: number;
  folded: Set<number>;
  toggle: () => void;
}) {
  if ((lines[at + 1]?.depth ?? 0) <= lines[at]!.depth) return <span class="fold" />;
  return (
    <button class="fold" aria-expanded={!folded.has(at)} aria-label="Children" onClick={toggle}>
      {folded.has(at) ? "▸" : "▾"}
    </button>
  );
}
