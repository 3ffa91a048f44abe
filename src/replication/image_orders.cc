// The part of Arrivals that orders datasets' images.
#include "transfer/push/arrivals.h"

namespace plasmid {

// The maker judges the room. A last copy that it refuses is retained, as any object's is.
void Arrivals::order_image(Arrival& arrival) {
  const auto on_answer = [this, &arrival](const Failure& failure) {
    const wire::Offer& offer = arrival.offer;
    if (failure && offer.is_handover != 0 && arrival.queue.told.first == offer.ref.id) {
      tell_of_progress(arrival.queue);  // As in Arrival::on_fetched.
    }
    if (!failure) arrival.copy = store_.pin(offer.ref.id);
    check(failure || arrival.copy, "an order is met only by a copy");
    if (failure.code == ErrorCode::kStoreFull && offer.keep == wire::Keep::kPromoted) {
      handovers_.retain_until_saved(offer.ref.id);
    }
    if (!failure && offer.resort == wire::Resort::kPastHeadroom) handovers_.pass_on(offer.ref.id);
    arrival.outcome = failure;
    arrival.queue.note_change();
  };
  arrival.image = std::make_unique<ImageOrder>(*image_maker_, arrival.offer, holder_for(arrival),
                                               arrival.since, on_answer);
  image_maker_->take(*arrival.image);
}

}  // namespace plasmid
