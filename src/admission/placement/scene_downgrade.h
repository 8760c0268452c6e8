#pragma once

#include "admission/ledger/ledger.h"

// Scene downgrades: a plan in the best rendition that takes the lowest one only while a relay's
// audience plays a demanding scene together. See journal/scene-downgrades.md.
namespace wavelength {

// Whether the load on a relay's `egress` rises by more than unrelated streams would explain.
bool HasAudiencePeak(const Ledger& ledger, LedgerResource& egress, const PlannedStream& stream);

struct SceneBudget {
  const SlotLoad* load = nullptr;           // Of the draft.
  const SlotLoad* replaced_load = nullptr;  // What the stream has on the link already.
  LoadUnits headroom = 0;                   // Stays free besides the spare and the holds.
  // Each scene keeps room for the lowest rendition of the viewers that the link can still take.
  bool leaves_room = false;
  Duration min_clock{};  // No downgrade begins earlier.
};

// `draft` with a scene downgrade wherever it would exceed `egress`. Empty if it needs none, or if
// they would not make it fit.
std::optional<Reservation> DraftSceneDowngrades(const Ledger& ledger, LedgerResource& egress,
                                                const PlannedStream& stream, Reservation draft,
                                                const SceneBudget& budget);

// When to try again to do without the stream's next scene downgrade. The maximum if it has none.
LedgerTime ChooseSceneUpgradeTime(const PlannedStream& stream, LedgerTime now);

}  // namespace wavelength
