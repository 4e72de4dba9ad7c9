import flamegraph, { type FlameGraph } from "d3-flame-graph";
import { select } from "d3-selection";
import { useEffect, useRef, useState } from "preact/hooks";
import type { Frame } from "../answers";
import { duration, hue, percent } from "../format";
import { useWidth } from "./chart";
import { matcher } from "./search";

/** A function's package, more or less. */
const family = (name: string) => name.replace(/[.:][^/]*$/, "");

function colour(f: Frame, root: Frame, find: string): string {
  if (find && !matcher(find)(f.name) && !root.before) return "hsl(220 10% 86%)";
  if (find && matcher(find)(f.name)) return "hsl(290 90% 72%)";
  if (!root.before) return `hsl(${15 + hue(family(f.name)) / 7} 80% 74%)`;
  const [now, before] = [f.value / root.value, f.before / root.before];
  // Thin frames have few samples, so they need a greater change for the same colour.
  const change = (now - before) / (Math.max(now, before) + 0.005);
  return `hsl(${change > 0 ? 2 : 215} ${Math.min(100, 250 * Math.abs(change))}% ${88 - 26 * Math.abs(change)}%)`;
}

function describe(f: Frame, root: Frame): string {
  const before = root.before ? `, ${percent(f.before / root.before)} in the baseline` : "";
  return `${f.name}: ${percent(f.value / root.value)} (${duration(f.value)})${before}`;
}

/** Widths are the range's. With a baseline, colours show how each frame's share changed. */
export function Flame({ root, find }: { root: Frame; find: string }) {
  const { box, width } = useWidth();
  const chart = useRef<FlameGraph<Frame>>(undefined);
  const [hovered, setHovered] = useState<Frame>();
  useEffect(() => {
    if (!width) return;
    const made = flamegraph<Frame>()
      .width(width)
      .cellHeight(18)
      .inverted(true)
      .minFrameSize(2)
      .transitionDuration(0)
      .resetHeightOnZoom(true)
      .getName(({ data }) => data.name.replace(/^[\w./-]*\/(?=.)/, "")) // a path would fill a narrow frame
      .label(({ data }) => describe(data, root))
      .onHover(({ data }) => setHovered(data));
    select(box.current).datum(structuredClone(root)).call(made); // it writes to the frames
    chart.current = made;
    return () => void made.destroy();
  }, [box, width, root]);
  useEffect(() => void chart.current?.color(({ data }) => colour(data, root, find)).update(), [width, root, find]);
  return (
    <>
      <div class="cut muted">
        {hovered ? describe(hovered, root) : "Click a frame to zoom in, and the top one to zoom out."}
      </div>
      <div class="flame">
        <div ref={box} />
      </div>
    </>
  );
}
