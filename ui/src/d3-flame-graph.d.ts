// The package has no types. This is the part of it that we use.
declare module "d3-flame-graph" {
  export interface FlameNode<T> {
    data: T;
    parent: FlameNode<T> | null;
    children?: FlameNode<T>[];
    /** Parents come before their children. */
    descendants(): FlameNode<T>[];
  }
  export interface FlameGraph<T> {
    (selection: unknown): void;
    width(pixels: number): this;
    cellHeight(pixels: number): this;
    inverted(rootOnTop: boolean): this;
    minFrameSize(pixels: number): this;
    transitionDuration(ms: number): this;
    resetHeightOnZoom(on: boolean): this;
    getName(name: (node: { data: T }) => string): this;
    label(describe: (node: { data: T }) => string): this;
    color(paint: (node: { data: T }) => string): this;
    onHover(fn: (node: FlameNode<T>) => void): this;
    onClick(fn: (node: FlameNode<T>) => void): this;
    zoomTo(node: FlameNode<T>): void;
    destroy(): this;
  }
  export default function flamegraph<T>(): FlameGraph<T>;
}

declare module "*.css";
