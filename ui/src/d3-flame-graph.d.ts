// The package has no types. This is the part of it that we use.
declare module "d3-flame-graph" {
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
    onHover(fn: (node: { data: T }) => void): this;
    update(): this;
    destroy(): this;
  }
  export default function flamegraph<T>(): FlameGraph<T>;
}

declare module "*.css";
