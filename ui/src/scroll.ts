// Back and Forward return to where a page was scrolled. The browser cannot do that, as the page is short until its answers come.

/** By step of the history. */
const positions = new Map<number, number>();

/** Set while a position is being restored. */
let restoring: AbortController | undefined;

export function rememberScroll(visit: number) {
  if (!restoring) positions.set(visit, scrollY);
}

export function stopRestoring() {
  restoring?.abort();
  restoring = undefined;
}

/** Scrolls again whenever the page grows, until it has all its answers or the operator acts. */
export function restoreScroll(visit: number) {
  stopRestoring();
  const y = positions.get(visit) ?? 0;
  const { signal } = (restoring = new AbortController());
  const scroll = () => {
    scrollTo(0, y);
    if (scrollY >= y - 1 && !document.querySelector("[aria-busy=true]")) stopRestoring();
  };
  const growth = new ResizeObserver(scroll);
  // By the next frame, the page that was left is gone.
  requestAnimationFrame(() => signal.aborted || growth.observe(document.body));
  signal.addEventListener("abort", () => growth.disconnect());
  for (const act of ["wheel", "keydown", "pointerdown"]) addEventListener(act, stopRestoring, { signal });
}
