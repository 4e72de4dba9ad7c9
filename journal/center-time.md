# The center's time

## The problem

The center's time dates each window and each join, and says which region is overdue. It was the median of the center nodes' clocks, so it was wrong whenever most of those were, and always for a center of one node.
A stored date must also never go back, so one wrong minute was copied onto the windows after it ([W216](bugs/W216-center-clock-step.md)).

## Options

| Option | Result |
|---|---|
| Let `applied_at` go back once the clock is put right | Not built. The windows of the wrong time would stay wrong, and readers take the dates for the order |
| Never follow a step | Not built. A clock that is put right is a step too, and so is a machine that has slept |
| Follow a step once it has lasted some time | Not built. Any such time is too short for one fault and too long for another |
| **Let the regions say which side of a step is right** | Chosen. A region's time already resists steps of its own clocks, and its heartbeat comes every 2 s |

Each node carries on the time from before a step by its monotonic clock. It uses whichever of the two is nearer to the median of the regions' times.
Clocks that were wrong from the start show no step. There the center is one vote and each region is one, so two regions outvote it, if by over 30 s. A heartbeat can be late by seconds, which is why the regions' times are otherwise used only to choose.

Regions are still told the plain median of the center's clocks. They use that to judge their own steps, and it would be no witness if it followed them.

## What is left

- With one region and no step, nothing says whose clock is wrong. The center keeps its own, and logs the difference. That includes a node that starts while the clocks are wrong.
- With no region heard for 10 minutes, a step is followed. A carried time falls behind while a machine sleeps, and an overdue region would then look punctual.

A lone center used to ignore the clock that tests give it, because the simulation's oracle took `applied_at` for the true time. So no test could show this bug. The oracle now watches the deadlines itself once a test has set the center's clock.
