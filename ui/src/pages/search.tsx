import { Filters } from "../parts/filters";
import { Found, searchOf, spanFilter } from "../parts/found";
import { Choice, Panel } from "../parts/panel";
import { Dimensions } from "../parts/where";
import { param } from "../url";
import { useView } from "../view";

export function SearchPage() {
  const times = { "": "In the chosen range", "1": "At any time" };
  return (
    <>
      {param("where") && (
        <div class="title">
          <Dimensions />
        </div>
      )}
      <Filters />
      <Panel
        id="found"
        title="Real traces"
        note="From every span that the regions still hold, and the older traces that the center keeps"
        tools={<Choice name="anytime" options={times} />}
      >
        <Found search={searchOf(useView())} filter={spanFilter()} opens={!!param("open")} />
      </Panel>
    </>
  );
}
