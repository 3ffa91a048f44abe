# A push or a repair from a silent node took a timeout for every 64 objects

Status: fixed.
Reproducer: `transfer_push_of_lost_objects_blocks_its_queue`, `known_silent_source_costs_a_timeout_for_each_64_objects`, `owner_repair_stalls_on_a_partial_cut`

**How it showed.** A push of 1,500 objects from a frozen node failed after 22 timeouts. A repair of 4,000 objects took 57, when the next node in line could not reach the holder.

**Cause.** The destination started a new timeout for each offer, and only a success widened the window of 64 offers.

**Fix.** An offer carries the age of its call, and a refusal widens the window too. Age alone is not enough, since the failure detector counts silence only while something watches: it would forget between two windows, and each silent node of a push would cost a timeout in turn. So the sender of a call that does not fit in one window names all the owners and homes that it needs (`Expect`), and the destination probes them from the start.

**Test.** `Offering.ALaterOfferCarriesItsCallsAgeAndItsPartiesAreForecast`, `Offered.AnOfferFailsAtOnceIfItsOwnerHasBeenSilentSinceItWasForecast`, `test_a_long_push_from_silent_nodes_does_not_cost_a_timeout_for_each_window`.

**Cost.** One new message. The destination of a long push probes its owners and homes for as long as the push lasts, as a gather does.

**Wrong guesses.** That the sender could fail all offers with the same source once one is refused. Some of those objects may have another holder, which only the destination's search can find.

**Review.** An independent review reran the reproducers. By reading, it checked that forecasts are bounded, and are withdrawn when a call ends or is cancelled.
