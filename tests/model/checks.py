"""The configurations of the models that are checked, and what each must show."""

from typing import NamedTuple


class Check(NamedTuple):
    name: str
    switches: str
    # "holds", "incomplete", or the name of the assertion that must fail.
    outcome: str = "holds"
    max_depth: int = 1_000_000
    model: str = "consensus.pml"


LYING = "LYING_CONTROLLER"
REVOKED = f"{LYING} REVOCATION RESTARTS=1 OVERLAP=0"
CALM = "PROGRESS OVERLAP=0 DURABILITY=0"
# Every acceptor may lose its disk, again and again, once the one before has caught up.
IN_TURN = "IN_TURN=1 OVERLAP=0"
# The same beside a liar, while an honest controller restarts and its earlier run goes on. Once no
# disk is in doubt, any other acceptor may begin to lie too.
THEN_A_LIAR = "IN_TURN=1 LIARS=1 LATE_LIARS=1 ENTRIES=1 RESTARTS=1"
POWER_CUT = f"{CALM} POWER_CUT IN_TURN=1 LOSSES_UNTIL=0"
ONE_INCARNATION = "INCARNATIONS=1"
FOUR_LINKS = "ACCEPTORS=4 CONFIRMATIONS=1 RELEASE_QUORUM=2 POLL_QUORUM=2"
THREE_LINKS = "ACCEPTORS=3 CONFIRMATIONS=1 RELEASE_QUORUM=2 POLL_QUORUM=2"
FIVE_LINKS = "ACCEPTORS=5 CONFIRMATIONS=1 RELEASE_QUORUM=3 POLL_QUORUM=4"
BUDGET_OF_ONE = "CONFIRMATIONS=1 RELEASE_QUORUM=3"
FORCED = "ANSWERS=4"
# A lost acknowledgement would be found first, so this makes the search go on to two deliveries.
TO_A_FORK = "DURABILITY=0"

PROMISES = [
    Check("two-liars", "LIARS=2 ENTRIES=2 RESTARTS=2"),
    Check("liar-and-lost-disk", "LIARS=1 FORGETFUL=1 ENTRIES=1 RESTARTS=1"),
    Check("two-lost-disks", "FORGETFUL=2 ENTRIES=1 RESTARTS=1"),
    Check("lying-controller-and-liar", f"{LYING} LIARS=1 ENTRIES=3"),
    Check("lying-controller-and-lost-disk", f"{LYING} FORGETFUL=1 ENTRIES=2"),
    # With `fault_budget = 1` the quorums are smaller. Its restart is the same as a forced one.
    Check("lying-controller-in-a-budget-of-one", f"{LYING} {BUDGET_OF_ONE} ENTRIES=2"),
    Check("disks-in-turn", f"{THEN_A_LIAR} LOSSES_UNTIL=1"),
    # The run leads on promises that stood, although a disk has been lost since.
    Check("disks-in-turn-on-stale-promises", f"PROMISES_OUTLAST_THEIR_RUN {IN_TURN} LOSSES_UNTIL=1 LIARS=1 ENTRIES=1 RESTARTS=1"),
    Check("lying-controller-and-disks-in-turn", f"{LYING} {IN_TURN} LIARS=1 ENTRIES=2 {ONE_INCARNATION}"),
    Check("nonces", "", model="nonces.pml"),
    Check("restored-block", "", model="restart.pml"),
    Check("revocation", f"{REVOKED} PROGRESS LIARS=1 ENTRIES=2"),
    Check("forced-with-liar", f"{FORCED} LIARS=1 ENTRIES=1 RESTARTS=2"),
    Check("forced-with-lost-disk", f"{FORCED} FORGETFUL=1 ENTRIES=1 RESTARTS=1"),
    Check("bids", "BIDS OVERLAP=0 LIARS=2 ENTRIES=1 RESTARTS=2"),
    Check("progress-with-liar", f"{CALM} LIARS=1 ENTRIES=1 RESTARTS=2"),
    # Here the wiped acceptor goes on at once, as a forced one does.
    Check("progress-with-dead-and-wiped", f"{CALM} DEAD=1 FORGETFUL=1 ROLLBACKS=0 ENTRIES=1 RESTARTS=1"),
    Check("progress-with-dead-and-disks-in-turn", f"{CALM} IN_TURN=1 DEAD=1 ENTRIES=1"),
    Check("restart-after-disks-and-one-dead", f"{CALM} IN_TURN=1 DEAD=1 LOSSES_UNTIL=1 ENTRIES=1 RESTARTS=1"),
    Check("power-cut", f"{POWER_CUT} ENTRIES=2 RESTARTS=1"),
]

ERRORS = [
    # Without a Release, so that the counterexample does not lean on a rule that came later.
    Check("tail-signed-again", "SIGN_TAIL_AGAIN NO_RELEASE LIARS=2 ENTRIES=2 RESTARTS=2", "durability"),
    Check("four-answers", f"ANSWERS=4 {TO_A_FORK} LIARS=2 ENTRIES=1 RESTARTS=1", "agreement"),
    Check("longest-chain-wins", f"LONGEST_CHAIN_WINS {TO_A_FORK} LIARS=2 ENTRIES=2 RESTARTS=2", "agreement"),
    Check("old-entries-vouched", f"VOUCH_FOR_OLD_ENTRIES {TO_A_FORK} LIARS=2 ENTRIES=1 RESTARTS=3", "agreement"),
    Check("promise-yields", f"PROMISE_YIELDS {TO_A_FORK} ENTRIES=1 RESTARTS=1", "agreement"),
    Check("vote-before-certificate", f"VOTE_BEFORE_CERTIFICATE {LYING} LIARS=1", "agreement"),
    Check("copies-unconfirmed", f"CONFIRMATIONS=0 {LYING}", "agreement"),
    Check("copies-confirmed-by-one", f"CONFIRMATIONS=1 {LYING} LIARS=1", "agreement"),
    Check("lost-disk-passes-copies-on", f"LOST_DISK_PASSES_COPIES_ON {LYING} REIMAGED=2", "agreement"),
    Check("copies-outlast-their-link", f"COPIES_OUTLAST_THEIR_LINK {LYING} REPAIRED=1 LIARS=1", "agreement"),
    Check("lock-needs-no-release", f"LOCK_NEEDS_NO_RELEASE {LYING}", "agreement"),
    Check("release-by-three", f"RELEASE_QUORUM=3 {LYING} LIARS=1", "agreement"),
    Check("release-in-same-incarnation", f"RELEASE_IN_SAME_INCARNATION {LYING} LIARS=1", "agreement"),
    Check("three-peers-polled", f"POLL_QUORUM=3 {LYING} {IN_TURN} LIARS=1 {ONE_INCARNATION}", "agreement"),
    Check("no-nonces", f"NO_NONCES {LYING} {IN_TURN} {ONE_INCARNATION}", "agreement"),
    Check("promises-outlast-their-run", f"PROMISES_OUTLAST_THEIR_RUN {THEN_A_LIAR} LOSSES_UNTIL=1", "durability"),
    Check("statements-outlast-their-run",
          f"STATEMENTS_OUTLAST_THEIR_RUN {TO_A_FORK} {THEN_A_LIAR} LOSSES_UNTIL=1", "agreement"),
    Check("challenge-is-kept", "CHALLENGE_IS_KEPT", "freshness", model="nonces.pml"),
    Check("sentinels-not-asked", "NO_FIRST_CHECK", "catching_up", model="restart.pml"),
    Check("old-statements-count", "OLD_STATEMENTS_COUNT", "catching_up", model="restart.pml"),
    Check("closing-entry-not-settled", "NO_SECOND_CHECK", "agreement", model="restart.pml"),
    Check("settled-by-index", "INDEXES_ONLY", "agreement", model="restart.pml"),
    Check("closing-entry-without-nonce", "NO_NONCE", "agreement", model="restart.pml"),
    Check("adopted-past-the-fence", f"ADOPT_PAST_FENCE {REVOKED} LIARS=1", "fencing"),
    Check("prepare-without-bid", "PREPARE_WITHOUT_BID BIDS OVERLAP=0 LIARS=1 ENTRIES=1 RESTARTS=2", "inclusion"),
    Check("logged-only-as-copies", f"LOGGED_ONLY_AS_COPIES {CALM} LIARS=1 ENTRIES=1 RESTARTS=1", "progress"),
]

# What the protocol does not promise. These also show that each kind of fault has its effect.
LIMITS = [
    Check("forced-with-two-lost-disks", f"{FORCED} {TO_A_FORK} FORGETFUL=2 ENTRIES=1 RESTARTS=1", "agreement"),
    # A repaired liar that has vouched for an undecided entry is such a lost disk.
    Check("lying-controller-and-two-faults", f"{LYING} LIARS=1 FORGETFUL=1", "agreement"),
    Check("six-sentinels-restored", "FAULTY=6", "catching_up", model="restart.pml"),
    Check("power-cut-with-two-dead", f"{POWER_CUT} DEAD=2 ENTRIES=1 RESTARTS=1", "progress"),
    Check("locked-with-two-dead", f"{CALM} DEAD=2 ENTRIES=1 RESTARTS=1", "progress"),
    Check("locked-with-dead-and-rolled-back", f"{CALM} DEAD=1 FORGETFUL=1 ENTRIES=1 RESTARTS=1", "progress"),
    Check("locked-after-forced-recovery", f"{CALM} {FORCED} DEAD=1 ENTRIES=1 RESTARTS=1", "progress"),
]

# The runner must not take a search that was cut short for a proof.
RUNNER = [Check("cut-short", "LIARS=2 ENTRIES=1 RESTARTS=1", "incomplete", max_depth=60)]

QUICK = PROMISES + ERRORS + LIMITS + RUNNER

# The rest of what is known about catching up.
CATCH_UP = [
    Check("large-disks-in-turn", THEN_A_LIAR),
    Check("large-two-disks-at-a-time", "IN_TURN=2 LATE_LIARS=2 LOSSES_UNTIL=1 ENTRIES=1 RESTARTS=1"),
    Check("large-two-disks-on-stale-promises", "PROMISES_OUTLAST_THEIR_RUN IN_TURN=2 OVERLAP=0 LOSSES_UNTIL=1 ENTRIES=1 RESTARTS=1"),
    Check("large-lying-controller-and-disks-in-turn", f"{LYING} {IN_TURN} LIARS=1 ENTRIES=2"),
    Check("large-lying-controller-and-chains", f"{LYING} {IN_TURN} LIARS=1 ENTRIES=3 {ONE_INCARNATION}"),
    Check("large-disks-put-back", f"{LYING} {IN_TURN} {THREE_LINKS} BACKUP"),
    Check("in-turn-on-three-links", f"{LYING} {IN_TURN} {THREE_LINKS}"),
    Check("in-turn-on-four-links", f"{LYING} {IN_TURN} {FOUR_LINKS}"),
    Check("in-turn-on-five-links", f"{LYING} {IN_TURN} {FIVE_LINKS}"),
    Check("power-cut-with-liar", f"{POWER_CUT} LIARS=1 ENTRIES=2 RESTARTS=1"),
    Check("progress-with-two-disks-at-a-time", f"{CALM} IN_TURN=2 ENTRIES=1"),
    Check("progress-with-all-disks-lost", f"{CALM} IN_TURN=6 ENTRIES=1"),
    Check("progress-with-dead-and-two-disks", f"{CALM} IN_TURN=2 DEAD=1 ENTRIES=2"),
    Check("restart-after-disks-in-turn", f"{CALM} IN_TURN=1 ENTRIES=1 RESTARTS=1"),
    Check("restart-after-two-disks-at-a-time", f"{CALM} IN_TURN=2 LOSSES_UNTIL=1 ENTRIES=1 RESTARTS=1"),
    Check("restart-after-disks-and-a-liar", f"{CALM} IN_TURN=1 LIARS=1 LOSSES_UNTIL=1 ENTRIES=1 RESTARTS=1"),
    Check("power-cut-after-disks-and-one-dead", f"{CALM} POWER_CUT IN_TURN=1 DEAD=1 ENTRIES=1 RESTARTS=1"),
    Check("three-peers-polled-for-an-honest-controller",
          f"POLL_QUORUM=3 {IN_TURN} LOSSES_UNTIL=1 LIARS=1 ENTRIES=1 RESTARTS=1", "durability"),
    Check("power-cut-with-one-dead", f"{POWER_CUT} DEAD=1 ENTRIES=2 RESTARTS=1"),
    Check("fall-back-beside-two-liars", "FALL_BACK IN_TURN=1 LOSSES_UNTIL=0 LIARS=2 ENTRIES=1 RESTARTS=1"),
    Check("fall-back-and-disks-in-turn", f"FALL_BACK {THEN_A_LIAR} LOSSES_UNTIL=1"),
    Check("fall-back-with-lying-controller", f"FALL_BACK {LYING} {IN_TURN} LIARS=1 ENTRIES=2"),
    Check("fall-back-on-three-links", f"FALL_BACK {LYING} {IN_TURN} {THREE_LINKS} BACKUP"),
    Check("fall-back-on-four-links", f"FALL_BACK {LYING} {IN_TURN} {FOUR_LINKS}"),
    Check("fall-back-on-five-links", f"FALL_BACK {LYING} {IN_TURN} {FIVE_LINKS}"),
    # Limits.
    Check("lying-controller-and-three-old-disks", f"{LYING} IN_TURN=3 OVERLAP=0 {ONE_INCARNATION}", "agreement"),
    Check("locked-with-dead-and-a-later-loss", f"{CALM} IN_TURN=1 DEAD=1 ENTRIES=1 RESTARTS=1", "progress"),
    Check("locked-with-dead-and-a-later-wipe", f"{CALM} IN_TURN=1 ROLLBACKS=0 DEAD=1 ENTRIES=1 RESTARTS=1", "progress"),
    # Errors.
    Check("old-locks-left-out", f"OLD_LOCKS_LEFT_OUT {LYING} {IN_TURN} LIARS=1", "agreement"),
    Check("outvoted-locks-left-out", f"OUTVOTED_LOCKS_LEFT_OUT {LYING} {IN_TURN} LIARS=1 {ONE_INCARNATION}", "agreement"),
    Check("fall-back-on-three-denials", f"FALL_BACK DENIALS=3 {TO_A_FORK} IN_TURN=1 LOSSES_UNTIL=0 LIARS=2 ENTRIES=1 RESTARTS=1",
          "agreement"),
    Check("release-outlasts-its-authors", f"RELEASE_OUTLASTS_ITS_AUTHORS {LYING} {IN_TURN} {FOUR_LINKS}", "agreement"),
    Check("any-poll-is-fresh", "ANY_POLL_IS_FRESH", "freshness", model="nonces.pml"),
    Check("mark-without-a-majority", f"MARK_WITHOUT_A_MAJORITY {LYING} {IN_TURN} {THREE_LINKS} BACKUP", "agreement"),
    Check("old-locks-stay-vouched", f"OLD_LOCKS_STAY_VOUCHED {LYING} {IN_TURN} {THREE_LINKS} BACKUP", "agreement"),
]

LARGE = [
    Check("large-two-liars", "LIARS=2 ENTRIES=2 RESTARTS=3"),
    Check("large-two-liars-publishing", "LIARS=2 ENTRIES=2 RESTARTS=2 PUBLISHES=1"),
    Check("large-liar-and-lost-disk", "LIARS=1 FORGETFUL=1 ENTRIES=1 RESTARTS=2"),
    Check("large-two-lost-disks", "FORGETFUL=2 ENTRIES=2 RESTARTS=1"),
    Check("large-lying-controller-and-liar", f"{LYING} LIARS=1 ENTRIES=3 INCARNATIONS=3"),
    Check("large-lying-controller-four-entries", f"{LYING} LIARS=1 ENTRIES=4"),
    Check("large-lying-controller-and-lost-disk", f"{LYING} FORGETFUL=1 ENTRIES=2 INCARNATIONS=3"),
    Check("large-revocation", f"{REVOKED} PROGRESS LIARS=1 ENTRIES=3"),
    Check("large-revocation-and-lost-disk", f"{REVOKED} PROGRESS FORGETFUL=1 ENTRIES=2"),
    Check("large-forced-with-liar", f"{FORCED} LIARS=1 ENTRIES=2 RESTARTS=2"),
    Check("large-progress-with-liar", f"{CALM} LIARS=1 ENTRIES=1 RESTARTS=3"),
    Check("large-progress-with-dead-and-wiped", f"{CALM} DEAD=1 FORGETFUL=1 ROLLBACKS=0 ENTRIES=1 RESTARTS=2"),
    # It takes three restarts to lock two acceptors, and only then does progress need a Release.
    Check("large-no-release", f"NO_RELEASE {CALM} LIARS=1 ENTRIES=1 RESTARTS=3", "progress"),
] + CATCH_UP
