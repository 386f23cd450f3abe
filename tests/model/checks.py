"""The configurations of consensus.pml that are checked, and what each must show."""

from typing import NamedTuple


class Check(NamedTuple):
    name: str
    switches: str
    # "holds", "incomplete", or the name of the assertion that must fail.
    outcome: str = "holds"
    max_depth: int = 1_000_000


LYING = "LYING_CONTROLLER"
REVOKED = f"{LYING} REVOCATION RESTARTS=1 OVERLAP=0"
CALM = "PROGRESS OVERLAP=0 DURABILITY=0"
# A lost disk comes back empty, and its acceptor marks its statements.
WIPED = "ROLLBACKS=0"
ONE_INCARNATION = "INCARNATIONS=1"
FOUR_LINKS = "ACCEPTORS=4 CONFIRMATIONS=1 RELEASE_QUORUM=2"
THREE_LINKS = "ACCEPTORS=3 CONFIRMATIONS=1 RELEASE_QUORUM=2"
FIVE_LINKS = "ACCEPTORS=5 CONFIRMATIONS=1 RELEASE_QUORUM=3"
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
    Check("liar-and-amnesiac", f"{LYING} {WIPED} LIARS=1 FORGETFUL=1 ENTRIES=2"),
    Check("liar-and-nonces", f"{LYING} {WIPED} LIARS=1 FORGETFUL=1 ENTRIES=2 NONCES=2 {ONE_INCARNATION}"),
    Check("three-amnesiacs", f"{LYING} {WIPED} FORGETFUL=3 ENTRIES=2 {ONE_INCARNATION}"),
    Check("revocation", f"{REVOKED} PROGRESS LIARS=1 ENTRIES=2"),
    Check("forced-with-liar", f"{FORCED} LIARS=1 ENTRIES=1 RESTARTS=2"),
    Check("forced-with-lost-disk", f"{FORCED} FORGETFUL=1 ENTRIES=1 RESTARTS=1"),
    Check("bids", "BIDS OVERLAP=0 LIARS=2 ENTRIES=1 RESTARTS=2"),
    Check("progress-with-liar", f"{CALM} LIARS=1 ENTRIES=1 RESTARTS=2"),
    Check("progress-with-dead-and-wiped",
          f"{CALM} {WIPED} DEAD=1 UNLESS_LOCKED FORGETFUL=1 ENTRIES=1 RESTARTS=1"),
    Check("progress-with-all-wiped", f"{CALM} {WIPED} FORGETFUL=6 ENTRIES=1"),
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
    Check("no-marks", f"NO_MARKS {LYING} {WIPED} FORGETFUL=2 {ONE_INCARNATION}", "agreement"),
    Check("only-lost-locks-count", f"ONLY_LOST_LOCKS_COUNT {LYING} {WIPED} LIARS=1 FORGETFUL=1", "agreement"),
    Check("adopted-past-the-fence", f"ADOPT_PAST_FENCE {REVOKED} LIARS=1", "fencing"),
    Check("prepare-without-bid", "PREPARE_WITHOUT_BID BIDS OVERLAP=0 LIARS=1 ENTRIES=1 RESTARTS=2", "inclusion"),
    Check("logged-only-as-copies", f"LOGGED_ONLY_AS_COPIES {CALM} LIARS=1 ENTRIES=1 RESTARTS=1", "progress"),
]

# What the protocol does not promise. These also show that each kind of fault has its effect.
LIMITS = [
    Check("forced-with-two-lost-disks", f"{FORCED} {TO_A_FORK} FORGETFUL=2 ENTRIES=1 RESTARTS=1", "agreement"),
    # A repaired liar that has vouched for an undecided entry is such a lost disk.
    Check("lying-controller-and-two-faults", f"{LYING} LIARS=1 FORGETFUL=1", "agreement"),
    Check("liar-and-two-amnesiacs", f"{LYING} {WIPED} LIARS=1 FORGETFUL=2 {ONE_INCARNATION}", "agreement"),
    Check("four-amnesiacs", f"{LYING} {WIPED} FORGETFUL=4 {ONE_INCARNATION}", "agreement"),
    Check("locked-with-dead-and-wiped", f"{CALM} {WIPED} DEAD=1 FORGETFUL=1 ENTRIES=1 RESTARTS=1", "progress"),
    Check("locked-with-two-dead", f"{CALM} DEAD=2 ENTRIES=1 RESTARTS=1", "progress"),
    Check("locked-with-dead-and-rolled-back", f"{CALM} DEAD=1 FORGETFUL=1 ENTRIES=1 RESTARTS=1", "progress"),
    Check("locked-after-forced-recovery", f"{CALM} {FORCED} DEAD=1 ENTRIES=1 RESTARTS=1", "progress"),
]

# The runner must not take a search that was cut short for a proof.
RUNNER = [Check("cut-short", "LIARS=2 ENTRIES=1 RESTARTS=1", "incomplete", max_depth=60)]

QUICK = PROMISES + ERRORS + LIMITS + RUNNER

# The rest of what is known about amnesiacs. Most are small, but each takes seconds to compile.
AMNESIA = [
    Check("large-liar-and-nonce", f"{LYING} {WIPED} LIARS=1 FORGETFUL=1 ENTRIES=2 NONCES=1"),
    Check("large-three-amnesiacs", f"{LYING} {WIPED} FORGETFUL=3 ENTRIES=2"),
    Check("amnesiac-on-three-links", f"{LYING} {WIPED} {THREE_LINKS} FORGETFUL=1 NONCES=1"),
    Check("amnesiac-on-four-links", f"{LYING} {WIPED} {FOUR_LINKS} FORGETFUL=1 NONCES=1"),
    Check("amnesiac-on-five-links", f"{LYING} {WIPED} {FIVE_LINKS} FORGETFUL=1 NONCES=1"),
    Check("amnesiac-in-a-budget-of-one", f"{LYING} {WIPED} {BUDGET_OF_ONE} FORGETFUL=1"),
    Check("restart-with-two-wiped", f"{CALM} {WIPED} FORGETFUL=2 ENTRIES=1 RESTARTS=1"),
    Check("progress-with-dead-and-two-wiped", f"{CALM} {WIPED} DEAD=1 FORGETFUL=2 ENTRIES=2"),
    Check("seven-halves-free-a-restart", f"RELEASE_HALVES=7 {CALM} {WIPED} DEAD=1 FORGETFUL=1 ENTRIES=1 RESTARTS=1"),
    # Errors.
    Check("any-entry-ends-amnesia",
          f"ANY_ENTRY_ENDS_AMNESIA {LYING} {WIPED} LIARS=1 FORGETFUL=1 ENTRIES=3 {ONE_INCARNATION}", "agreement"),
    Check("marks-count-nothing", f"MARKS_COUNT_NOTHING {CALM} {WIPED} FORGETFUL=2 ENTRIES=1 RESTARTS=1", "progress"),
    Check("no-certificate-of-all", f"NO_CERTIFICATE_OF_ALL {CALM} {WIPED} FORGETFUL=6 ENTRIES=1", "progress"),
    # The price of a Release that would free a restart beside one dead and one wiped acceptor.
    Check("release-by-seven-halves", f"RELEASE_HALVES=7 {LYING} {WIPED} LIARS=1 FORGETFUL=1", "agreement"),
    # Limits.
    Check("liar-and-two-amnesiacs-in-turn",
          f"{LYING} {WIPED} LIARS=1 FORGETFUL=2 AT_ONCE=1 NONCES=1 LAGGING", "agreement"),
    Check("two-amnesiacs-on-three-links", f"{LYING} {WIPED} {THREE_LINKS} FORGETFUL=2", "agreement"),
    Check("two-amnesiacs-on-four-links", f"{LYING} {WIPED} {FOUR_LINKS} FORGETFUL=2", "agreement"),
    Check("two-amnesiacs-on-five-links", f"{LYING} {WIPED} {FIVE_LINKS} FORGETFUL=2", "agreement"),
    Check("two-amnesiacs-in-a-budget-of-one", f"{LYING} {WIPED} {BUDGET_OF_ONE} FORGETFUL=2", "agreement"),
    Check("locked-with-liar-and-wiped", f"{CALM} {WIPED} LIARS=1 FORGETFUL=1 ENTRIES=1 RESTARTS=1", "progress"),
    Check("wiped-with-two-dead", f"{CALM} {WIPED} DEAD=2 FORGETFUL=1 ENTRIES=1", "progress"),
    Check("three-wiped-with-one-dead", f"{CALM} {WIPED} DEAD=1 FORGETFUL=3 ENTRIES=1", "progress"),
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
    Check("large-progress-with-dead-and-wiped",
          f"{CALM} {WIPED} DEAD=1 UNLESS_LOCKED FORGETFUL=1 ENTRIES=1 RESTARTS=2"),
    # It takes three restarts to lock two acceptors, and only then does progress need a Release.
    Check("large-no-release", f"NO_RELEASE {CALM} LIARS=1 ENTRIES=1 RESTARTS=3", "progress"),
] + AMNESIA
