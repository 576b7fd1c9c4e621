//! The kinds of fault.

use serde::Serialize;
use strum::{Display, EnumString, VariantArray};

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Display, EnumString, Serialize, VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    Kill,
    KillAndWipe,
    /// Restart from a copy of the server's own disk, taken at an earlier kill.
    OldDisk,
    /// Restart from a mix of current files and files of an earlier copy.
    TornDisk,
    RottedDisk,
    /// Restart from the disk of another server, if possible of another cluster with equal tenant names.
    ForeignDisk,
    Freeze,
    Terminate,
    Drain,
    WipeOwnerAndStandby,
    FreezeOwnerAndStandby,
    /// Kills the standby, and freezes the owner at about the time when it chooses the next one.
    KillStandbyThenFreezeOwner,
    /// Kills the owner, and freezes its standby at about the time when that chooses one of its own.
    KillOwnerThenFreezeSuccessor,
    KillFleet,
    WipeFleet,
    /// Cuts a server off from its peers; it still reaches the store and its clients.
    PeerPartition,
    /// Cuts only the link between a tenant's owner and its standby.
    StandbyPartition,
    /// Cuts an owner and its standby, which go on granting each other leases, off from the others.
    PairPartition,
    /// Blocks a random half of the directed links between a server and its peers.
    OneWayPartition,
    /// Cuts a server off from its peers and the store; it still reaches its clients.
    Isolation,
    /// Holds a server's requests to the store, which arrive when the fault ends.
    HeldStoreRequests,
    HeldStoreResponses,
    StoreOutage,
    StoreThrottling,
    StoreConflicts,
    StoreLostReplies,
    StoreLateWrites,
    StoreCorruptBodies,
    StoreCutBodies,
    StoreShortBodies,
    StoreSlowness,
    StoreDown,
    StoreInternalErrors,
    /// A 404 without an S3 error body, as from a proxy with no backend.
    StoreStrayNotFound,
    /// Fails only the reads of pages, so that transactions meet errors while commits succeed.
    StorePageReadErrors,
    /// Holds everything that is sent to a server, so that its requests take effect and it cannot tell.
    InboundPartition,
    /// Fails or holds the store requests of the owner alone.
    OwnerWithoutStore,
    /// Does that to the standby, and kills the owner.
    StandbyWithoutStore,
    /// Does that to the witness, and kills the owner.
    WitnessWithoutStore,
    /// Shifts a server's wall clock by seconds to days, in either direction.
    ClockSkew,
    FullDisk,
    FailedDisk,
    FailedSyncs,
    StalledSyncs,
    /// This and the following kinds hit one, two or all of a tenant's owner, standby and witness.
    KillMembers,
    FreezeMembers,
    WipeMembers,
    OldDiskMembers,
    /// Cuts the members off from the other servers.
    PartitionMembers,
    /// Kills all members at once, and restarts each with the same, an empty or an old disk.
    MixedRestartOfMembers,
    /// Wipes a member, and then another one while the group is being rebuilt.
    WipeMembersInTurn,
    /// Kills the owner while the store delays its writes, which then take effect after its death.
    KillOwnerWithLateWrites,
    /// Holds everything that a server sends to its peers and the store.
    OutboundPartition,
    /// A 200 with an HTML page, as from a proxy in maintenance.
    StoreProxyPages,
}

/// The component that a fault breaks, which determines the errors that it can cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FaultClass {
    /// Servers are killed or frozen.
    Stop,
    GracefulStop,
    /// Links between servers are blocked.
    Partition,
    /// Requests to the store fail or wait: those of the affected servers, or of all if there is none.
    Store,
    Disk,
    Clock,
}

impl Fault {
    pub(crate) fn list_classes(self) -> &'static [FaultClass] {
        use {Fault::*, FaultClass::*};
        match self {
            Kill
            | KillAndWipe
            | OldDisk
            | TornDisk
            | RottedDisk
            | ForeignDisk
            | Freeze
            | WipeOwnerAndStandby
            | FreezeOwnerAndStandby
            | KillStandbyThenFreezeOwner
            | KillOwnerThenFreezeSuccessor
            | KillFleet
            | WipeFleet
            | KillMembers
            | FreezeMembers
            | WipeMembers
            | OldDiskMembers
            | MixedRestartOfMembers
            | WipeMembersInTurn => &[Stop],
            Terminate | Drain => &[GracefulStop],
            PeerPartition | StandbyPartition | PairPartition | OneWayPartition
            | PartitionMembers => &[Partition],
            Isolation | InboundPartition | OutboundPartition => &[Partition, Store],
            HeldStoreRequests | HeldStoreResponses | StoreOutage | StoreThrottling
            | StoreConflicts | StoreLostReplies | StoreLateWrites | StoreCorruptBodies
            | StoreCutBodies | StoreShortBodies | StoreSlowness | StoreDown
            | StoreInternalErrors | StoreStrayNotFound | StorePageReadErrors | StoreProxyPages
            | OwnerWithoutStore => &[Store],
            StandbyWithoutStore | WitnessWithoutStore | KillOwnerWithLateWrites => &[Store, Stop],
            ClockSkew => &[Clock],
            FullDisk | FailedDisk | FailedSyncs | StalledSyncs => &[Disk],
        }
    }

    /// Returns whether the fault needs a cluster without other faults when it starts.
    pub fn must_be_first(self) -> bool {
        matches!(self, Self::Terminate | Self::Drain) || self.must_be_alone()
    }

    /// Returns whether the fault exists to check that the other servers keep answering.
    pub fn must_be_alone(self) -> bool {
        matches!(
            self,
            Self::OwnerWithoutStore | Self::StandbyWithoutStore | Self::WitnessWithoutStore
        )
    }

    /// Returns whether every unaffected server must answer while this is the only fault.
    pub fn is_tolerated(self) -> bool {
        use Fault::*;
        self.must_be_alone()
            || matches!(
                self,
                Kill | KillAndWipe
                    | Freeze
                    | FreezeOwnerAndStandby
                    | WipeOwnerAndStandby
                    | Isolation
                    | InboundPartition
                    | OutboundPartition
                    | HeldStoreRequests
                    | HeldStoreResponses
                    | ClockSkew
                    | FullDisk
                    | FailedDisk
                    | FailedSyncs
                    | StalledSyncs
            )
    }
}
