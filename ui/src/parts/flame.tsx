import flamegraph, { type FlameGraph, type FlameNode } from "d3-flame-graph";
import { select } from "d3-selection";
import { useEffect, useRef, useState } from "preact/hooks";
import type { Frame } from "../answers";
import { duration, hash, hue, percent } from "../format";
import { go, here, param } from "../url";
import { useWidth } from "./chart";
import { matcher } from "./search";

type Node = FlameNode<Frame>;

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

/** Names each frame by a hash of its stack, which is short enough for a URL and means the same in another profile. The root's is empty. */
function keyFrames(top: Node): Map<Node | null, string> {
  const keys = new Map<Node | null, string>();
  for (const node of top.descendants()) {
    keys.set(node, node.parent ? hash(`${keys.get(node.parent)} ${node.data.name}`).toString(36) : "");
  }
  return keys;
}

/** The frame to which an arrow key leads. Callees are drawn below their caller. */
function neighbour(node: Node, key: string): Node | undefined {
  const siblings = node.parent?.children ?? [];
  return {
    ArrowUp: node.parent ?? undefined,
    ArrowDown: node.children?.toSorted((a, b) => b.data.value - a.data.value)[0],
    ArrowLeft: siblings[siblings.indexOf(node) - 1],
    ArrowRight: siblings[siblings.indexOf(node) + 1],
  }[key];
}

interface Drawn {
  root: Frame;
  chart: FlameGraph<Frame>;
  keys: Map<Node | null, string>;
}

const frameOf = (drawn: Drawn | undefined, key?: string) => [...(drawn?.keys ?? [])].find(([, k]) => k === key)?.[0];

const zoomTo = (zoom = "") => zoom !== param("zoom") && go(here({ zoom }), true);

/** Widths are the range's. With a baseline, colours show how each frame's share changed. */
export function Flame({ root, find }: { root: Frame; find: string }) {
  const { box, width } = useWidth();
  const [drawn, setDrawn] = useState<Drawn>();
  /** The key of the frame that the mouse or the keyboard is on. */
  const [pointed, setPointed] = useState<string>();
  const followsURL = useRef(false);
  useEffect(() => {
    if (!width) return;
    const chart = flamegraph<Frame>()
      .width(width)
      .cellHeight(18)
      .inverted(true)
      .minFrameSize(2)
      .transitionDuration(0)
      .resetHeightOnZoom(true)
      .getName(({ data }) => data.name.replace(/^[\w./-]*\/(?=.)/, "")) // a path would fill a narrow frame
      .label(({ data }) => describe(data, root));
    const top = select(box.current).datum<unknown>(structuredClone(root)).call(chart).datum(); // it writes to the frames
    const keys = keyFrames(top as Node);
    chart.onHover((node) => setPointed(keys.get(node)));
    chart.onClick((node) => followsURL.current || zoomTo(keys.get(node))); // which zoomTo calls too
    setDrawn({ root, chart, keys });
    return () => void chart.destroy();
  }, [box, width, root]);
  const zoomed = frameOf(drawn, param("zoom")) ?? frameOf(drawn, "");
  const at = frameOf(drawn, pointed);
  useEffect(() => {
    if (!drawn || !zoomed) return;
    followsURL.current = true;
    drawn.chart.color(({ data }) => colour(data, drawn.root, find)).zoomTo(zoomed);
    followsURL.current = false;
  }, [drawn, zoomed, find]);
  useEffect(() => {
    select(box.current)
      .selectAll<SVGGElement, Node>("g.frame")
      .attr("data-pointed", (node) => (node === at ? "" : null));
  });
  const pressed = (e: KeyboardEvent) => {
    const from = at ?? zoomed;
    if (!from || !/^(Arrow|Enter|Escape)/.test(e.key) || e.altKey || e.metaKey) return;
    e.preventDefault();
    if (e.key.startsWith("Arrow")) setPointed(drawn?.keys.get(neighbour(from, e.key) ?? from));
    else zoomTo(e.key === "Enter" ? drawn?.keys.get(from) : "");
  };
  return (
    <>
      <div class="cut muted" aria-live="polite">
        {at && drawn
          ? describe(at.data, drawn.root)
          : "Click a frame to zoom in, and the top one to zoom out. Or use the arrow keys, Enter and Escape."}
      </div>
      <div class="flame" tabIndex={0} role="application" aria-label="Flame graph" onKeyDown={pressed}>
        <div ref={box} />
      </div>
    </>
  );
}
