// Structs go on the wire as they lie in memory. If one of these must change, so must
// kProtocolVersion.
#include <map>

#include "all_messages.h"
#include "unit/support.h"
#include "wire/frame.h"

namespace plasmid::wire {
namespace {

// Of the struct, and of one item.
using Sizes = std::pair<std::size_t, std::size_t>;

template <class M>
Sizes sizes_of() {
  if constexpr (HasItems<M>) return {kHeadSize<M>, sizeof(typename M::Item)};
  return {kHeadSize<M>, 0};
}

template <class... Ms>
std::multimap<std::uint32_t, Sizes> sizes_by_kind(Kinds<Ms...> /*kinds*/) {
  return {{Ms::kKind, sizes_of<Ms>()}...};
}

using Table = std::multimap<std::uint32_t, Sizes>;

const Table kOfNodes{
    {1, {0, 0}},     // Ping
    {2, {8, 0}},     // Pong
    {3, {48, 0}},    // Grant
    {4, {8, 0}},     // Ack
    {5, {40, 0}},    // Subscribe
    {6, {8, 0}},     // Unsubscribe
    {7, {16, 20}},   // Availability
    {8, {16, 8}},    // Have
    {9, {8, 0}},     // More
    {10, {24, 0}},   // Audit
    {11, {112, 0}},  // Offer
    {12, {16, 0}},   // Withdraw
    {13, {24, 0}},   // Stored
    {14, {40, 0}},   // Refused
    {15, {8, 0}},    // NodePing
    {16, {24, 0}},   // NodePong
    {17, {16, 0}},   // OwnerPing
    {18, {16, 0}},   // OwnerPong
    {19, {0, 0}},    // Noted
    {20, {24, 0}},   // Full
    {21, {40, 0}},   // Referral
    {22, {8, 16}},   // Query
    {23, {8, 1}},    // Answers
    {24, {8, 0}},    // Stripe
    {25, {8, 0}},    // EndStripes
    {27, {8, 0}},    // GrantLimit
    {720, {16, 0}},  // Credit
    {721, {16, 0}},  // Credited
    {28, {0, 0}},    // DialBack
    {30, {16, 0}},   // OwnerSilent
    {200, {0, 0}},   // Observe
    {201, {8, 0}},   // Heartbeat
    {202, {24, 0}},  // HeartbeatAck
    {203, {0, 8}},   // Digests
    {204, {0, 56}},  // Gossip
};

const Table kOfOwners{
    {32, {56, 16}},   // Report
    {33, {48, 8}},    // Confirm
    {34, {40, 8}},    // Drop
    {35, {40, 0}},    // Dropped
    {36, {48, 8}},    // Locate
    {37, {48, 20}},   // Located
    {38, {40, 8}},    // Free
    {39, {40, 18}},   // Freed
    {40, {16, 0}},    // OwnerGone
    {41, {40, 16}},   // Lookup
    {42, {56, 8}},    // Found
    {43, {40, 2}},    // Listed
    {44, {0, 0}},     // AskAgain
    {51, {24, 0}},    // Waiting
    {57, {32, 0}},    // Failed
    {58, {16, 0}},    // NeedsDisk
    {61, {88, 0}},    // Monitor
    {62, {32, 0}},    // MonitorFailed
    {45, {32, 18}},   // Witnesses
    {79, {24, 0}},    // Check
    {47, {56, 0}},    // Advancing
    {48, {48, 0}},    // Advanced
    {120, {32, 0}},   // Probe
    {121, {40, 0}},   // Probed
    {122, {32, 0}},   // LinkLost
    {123, {32, 0}},   // Restarted
    {124, {8, 22}},   // Roster
    {125, {32, 72}},  // Place
    {126, {8, 32}},   // Placed
    {127, {40, 8}},   // Demote
    {128, {56, 8}},   // Leaving
    {129, {56, 8}},   // Replicate
    {130, {40, 24}},  // Replicated
    {131, {40, 0}},   // AskCensus
    {132, {56, 72}},  // Census
    {133, {16, 0}},   // Drain
    {134, {8, 0}},    // AskOwners
    {136, {8, 0}},    // Sync
    {137, {24, 0}},   // Renew
    {138, {48, 0}},   // CheckHolders
    {139, {40, 0}},   // HoldersChecked
    {140, {32, 0}},   // HolderLost
    {148, {32, 0}},   // AskPrimaries
    {149, {32, 8}},   // Primaries
    {150, {32, 0}},   // Throttle
    {151, {40, 0}},   // Guard
    {490, {16, 0}},   // Lacking
    {491, {40, 24}},  // Unsaved
    {152, {32, 0}},   // Overdue
};

const Table kOfWorkers{
    {63, {8, 0}},      // WorkerHello
    {64, {80, 1}},     // Welcome
    {65, {48, 8}},     // Allocate
    {66, {8, 72}},     // Seal
    {67, {24, 72}},    // Get
    {68, {0, 8}},      // Release
    {69, {32, 72}},    // Push
    {70, {8, 0}},      // Cancel
    {71, {24, 0}},     // AskPresence
    {72, {8, 0}},      // AskStats
    {73, {0, 0}},      // Close
    {74, {8, 32}},     // Done
    {75, {16, 1}},     // Rejected
    {76, {40, 20}},    // Holders
    {77, {8, 40}},     // Stats
    {78, {8, 32}},     // Got
    {80, {96, 16}},    // GetRange
    {100, {16, 72}},   // Stream
    {101, {8, 0}},     // Next
    {104, {8, 0}},     // NextFailures
    {105, {8, 0}},     // Widen
    {106, {0, 0}},     // Recall
    {107, {8, 8}},     // Return
    {102, {8, 40}},    // Streamed
    {171, {64, 32}},   // Scatter
    {103, {96, 0}},    // Adopt
    {109, {0, 0}},     // Forking
    {170, {80, 1}},    // Put
    {176, {8, 72}},    // Verify
    {180, {8, 1}},     // AskOverview
    {181, {8, 1}},     // Overview
    {182, {0, 1}},     // Members
    {205, {32, 0}},    // Remove
    {191, {24, 0}},    // Presence
    {192, {32, 0}},    // Undrained
    {193, {8, 8}},     // Owners
    {240, {200, 0}},   // MakeJob
    {241, {16, 0}},    // EndJob
    {242, {8, 0}},     // ListJobs
    {243, {8, 304}},   // JobList
    {244, {40, 0}},    // ListRefs
    {245, {864, 72}},  // RefList
    {246, {32, 0}},    // AskShare
    {247, {32, 0}},    // ShareNumbers
    {249, {0, 8}},     // ResumeJobs
    {248, {8, 0}},     // AskJobId
    {90, {16, 16}},    // Paged
    {420, {16, 0}},    // Stop
};

const Table kOfDatasets{
    {215, {24, 0}},   // AskForLeads
    {216, {40, 18}},  // DatasetLeads
    {220, {168, 8}},  // DatasetStatus
    {221, {16, 0}},   // DatasetPoll
    {222, {104, 8}},  // DatasetAdvice
    {225, {40, 0}},   // ListDatasets
    {226, {64, 1}},   // DatasetCopy
    {227, {16, 1}},   // DatasetList
    {228, {48, 8}},   // OpenDataset
    {229, {8, 1}},    // LoadDataset
    {230, {24, 0}},   // DatasetProgress
    {231, {16, 1}},   // DatasetOpened
    {232, {24, 0}},   // FreeDataset
};

const Table kOfJobs{
    {300, {240, 0}},  // Describe
    {302, {32, 24}},  // TellFrees
    {303, {8, 0}},    // Recorded
    {305, {72, 0}},   // RollCall
    {306, {72, 40}},  // Holdings
    {307, {24, 8}},   // HoldingsNoted
    {310, {56, 0}},   // AskRefs
    {311, {80, 72}},  // RefPage
    {313, {16, 16}},  // Seek
    {314, {24, 8}},   // Commit
    {315, {40, 0}},   // Committed
    {316, {32, 8}},   // AskCommit
    {317, {32, 0}},   // WriteTerm
    {318, {16, 40}},  // Forwarded
    {370, {80, 0}},   // Book
    {371, {24, 1}},   // Booked
    {372, {40, 48}},  // CopyPlan
    {373, {96, 0}},   // ReadSpilled
    {374, {8, 1}},    // SpilledBlock
};

const Table kOfCatalog{
    {400, {64, 0}},   // CatalogHello
    {401, {24, 18}},  // CatalogWelcome
    {402, {16, 1}},   // CatalogData
    {403, {8, 0}},    // CatalogCancel
    {404, {24, 0}},   // CatalogPing
    {405, {8, 1}},    // CatalogRefusal
    {430, {24, 0}},   // Ended
    {431, {208, 0}},  // RecordJob
    {432, {8, 32}},   // WatchJobs
    {433, {8, 208}},  // JobStates
    {434, {0, 8}},    // RecordEnds
    {435, {8, 18}},   // Watchers
    {436, {0, 8}},    // JobsEnded
    {437, {0, 32}},   // AnnounceFrees
    {438, {8, 32}},   // AnnouncedFrees
    {450, {0, 0}},    // SharesNoted
    {451, {0, 32}},   // FreeNumbers
    {452, {16, 24}},  // AskFrees
    {453, {16, 32}},  // FreedNumbers
    {454, {0, 8}},    // Unfollow
    {455, {16, 1}},   // Publish
    {456, {0, 8}},    // Company
    {457, {0, 56}},   // ShareReports
    {458, {0, 32}},   // SavedNumbers
    {459, {8, 24}},   // Published
    {460, {0, 8}},    // Recount
    {461, {8, 0}},    // AskAbandoned
    {462, {0, 40}},   // SilentWriters
    {463, {0, 40}},   // Unkept
    {464, {8, 1}},    // CloseShares
    {465, {0, 8}},    // AskWriters
    {466, {0, 8}},    // AskHeard
    {467, {24, 0}},   // ReadShares
    {468, {56, 24}},  // ShareSlice
    {469, {16, 0}},   // ReadUpTo
    {470, {8, 32}},   // AskUnfreed
    {471, {0, 0}},    // AskJobTotals
    {472, {8, 40}},   // AskWitnessed
    {473, {32, 32}},  // Witnessed
    {474, {0, 40}},   // Inherit
    {475, {0, 80}},   // Usages
    {476, {0, 8}},    // ForeignShares
    {410, {48, 1}},   // Life
    {411, {280, 8}},  // Join
    {412, {16, 0}},   // Verdict
    {413, {8, 0}},    // NameInUse
    {414, {0, 0}},    // ProbeLife
    {415, {16, 0}},   // Leave
    {416, {16, 0}},   // Retire
    {417, {24, 0}},   // RemoveLives
    {418, {8, 0}},    // EndCluster
    {419, {0, 0}},    // MembersDone
    {439, {0, 1}},    // Removed
};

const Table kOfKeys{
    {500, {104, 1}},   // KeyRecord
    {501, {16, 1}},    // WriteKeys
    {502, {8, 96}},    // Clashes
    {503, {32, 1}},    // AskKeys
    {504, {16, 1}},    // KeyPage
    {505, {0, 32}},    // FreeUnnamed
    {506, {16, 152}},  // Mend
    {507, {16, 0}},    // ListFamily
    {508, {16, 1}},    // DetachJob
};

TEST(Messages, EachKindHasOneStructOfAPinnedSize) {
  Table pinned = kOfNodes;
  pinned.insert(kOfOwners.begin(), kOfOwners.end());
  pinned.insert(kOfWorkers.begin(), kOfWorkers.end());
  pinned.insert(kOfJobs.begin(), kOfJobs.end());
  pinned.insert(kOfDatasets.begin(), kOfDatasets.end());
  pinned.insert(kOfKeys.begin(), kOfKeys.end());
  pinned.insert(kOfCatalog.begin(), kOfCatalog.end());
  EXPECT_THAT(sizes_by_kind(AllKinds{}), testing::ContainerEq(pinned));
}

TEST(Messages, ThePartsOfAFrameHavePinnedSizes) {
  EXPECT_EQ(sizeof(FrameHeader), 24);
  EXPECT_EQ(sizeof(Piece), 24);
  EXPECT_EQ(sizeof(Prefix), 8);
  EXPECT_EQ(kLeadSize, 128);
}

TEST(Messages, TheLongestThatAnOwnerSendsOrIsSentFitInAFrame) {
  for (const Buffer& longest :
       {encoded(Report{}, Items<Report>(kMostItems)),
        encoded(Confirm{}, Items<Confirm>(2 * kMostItems)),
        encoded(Located{}, Items<Located>(kMostItems)),
        encoded(Lookup{}, Items<Lookup>(kMostItems)), encoded(Found{}, Items<Found>(kMostItems)),
        encoded(Replicated{}, Items<Replicated>(kMostItems)),
        encoded(Census{}, Items<Census>(kMostInCensus))}) {
    EXPECT_LE(longest.size(), kMostMessageBytesInFrame);
  }
}

}  // namespace
}  // namespace plasmid::wire
