/* An acceptor that knows that it has lost its disk, and marks its statements until it has decided
 * an entry with its nonce. The checks in which a disk may also come back old leave all this out,
 * since such a disk can come back empty without knowing it, and then gives an attacker more. */

#if !ROLLBACKS && !defined(NO_MARKS)

typedef Amnesia {
  byte fresh_from;  /* While it is an amnesiac: the first entry that was sealed after the loss. */
  byte decided;     /* What it has decided as an amnesiac. It never gives that up. */
  byte accepted;    /* What it has ever said with the mark, and not yet without. */
  byte disowned
}
Amnesia amnesia[N];

#define IS_AMNESIAC(a) ((a) < N && amnesia[a].fresh_from != 0)
#define DECIDED(a) amnesia[a].decided
#define UNMARKED(a) (IS_AMNESIAC(a) -> DECIDED(a) : ALL_ENTRIES)
#define AMNESIA(a) (amnesia[a].decided << 23 | amnesia[a].accepted << 15 | amnesia[a].disowned << 7 | \
                    amnesia[a].fresh_from)

/* The error is any rule that looks only at what the lost disk had vouched for, such as a count of
 * the entries that have been decided since. The disk also held a promise. */
#ifdef ONLY_LOST_LOCKS_COUNT
#define BECOMES_AMNESIAC(a) (IS_AMNESIAC(a) || acceptor[a].locks || DECIDED(a))
#else
#define BECOMES_AMNESIAC(a) true
#endif

/* A lying controller can put the nonce into any entry that it seals after the loss. An honest one
 * never does so here, since progress must not depend on it. */
#ifdef ANY_ENTRY_ENDS_AMNESIA
#define BEARS_NONCE(a, e) ((e) > 0)
#else
#define BEARS_NONCE(a, e) ((e) >= amnesia[a].fresh_from)
#endif

inline begin_amnesia(a) {
  amnesia[a].fresh_from = (BECOMES_AMNESIAC(a) -> (controller_lies -> sealed : MAX_ENTRIES) : 0);
  amnesia[a].decided = 0
}

inline decide_as_amnesiac(a, e) {
  if
  :: IS_AMNESIAC(a) ->
       amnesia[a].decided = chain_of[e];
       amnesia[a].fresh_from = (controller_lies -> 0 : amnesia[a].fresh_from)
  :: else
  fi
}

/* Sets `with_marks[n]` to the entries of which n acceptors have made a statement, marked or not. */
#define COUNT_WITH_MARKS(statement, says) \
  for (i : 0 .. N - 1) { \
    amnesia[i].statement = (amnesia[i].statement | (SAYS_ANYTHING(i) -> ALL_ENTRIES : says(i))) & \
                           ~acceptor[i].statement \
  } \
  count(acceptor[i].statement | amnesia[i].statement); \
  for (i : 1 .. ACCEPTORS) { with_marks[i] = SUPPORTED_BY(i) }

/* The entries whose statements add up to `halves`, once the unmarked ones have been counted. Those
 * count twice: once among themselves, and once among all the statements. */
#define WITH_UNMARKED(n, halves) (SUPPORTED_BY(n) & with_marks[(halves) - (n)])
#ifdef MARKS_COUNT_NOTHING
#define WEIGHING(halves) SUPPORTED_BY(((halves) + 1) / 2)
#else
#define WEIGHING(halves) (WITH_UNMARKED((halves) / 2, halves) | WITH_UNMARKED((halves) / 2 - 1, halves) | \
                          WITH_UNMARKED((halves) / 2 - 2, halves) | WITH_UNMARKED((halves) / 2 - 3, halves))
#endif
#ifdef NO_CERTIFICATE_OF_ALL
#define SAID_BY_ALL 0
#else
#define SAID_BY_ALL with_marks[ACCEPTORS]
#endif

inline forget_marked(a, accepted_entries, disowned_entries) {
  amnesia[a].accepted = amnesia[a].accepted & ~(accepted_entries);
  amnesia[a].disowned = amnesia[a].disowned & ~(disowned_entries)
}

inline swap_amnesia(a, b) {
  SWAP(amnesia[a].fresh_from, amnesia[b].fresh_from); SWAP(amnesia[a].decided, amnesia[b].decided);
  SWAP(amnesia[a].accepted, amnesia[b].accepted); SWAP(amnesia[a].disowned, amnesia[b].disowned)
}

#else

#define IS_AMNESIAC(a) false
#define DECIDED(a) 0
#define UNMARKED(a) ALL_ENTRIES
#define AMNESIA(a) 0
#define begin_amnesia(a) skip
#define BEARS_NONCE(a, e) false
#define decide_as_amnesiac(a, e) skip
#define COUNT_WITH_MARKS(statement, says) skip
#define WEIGHING(halves) SUPPORTED_BY(((halves) + 1) / 2)
#define SAID_BY_ALL 0
#define forget_marked(a, accepted_entries, disowned_entries) skip
#define swap_amnesia(a, b) skip

#endif

/* An amnesiac can lose its disk again and again, so a lying controller can get every marked statement
 * out of it. It is taken to make them all at once, and then has no step but the one that ends this. */
#define SAYS_ANYTHING(a) (controller_lies && IS_AMNESIAC(a))
#define AMNESIACS (IS_AMNESIAC(0) + IS_AMNESIAC(1) + IS_AMNESIAC(2) + IS_AMNESIAC(3) + IS_AMNESIAC(4) + \
                   IS_AMNESIAC(5))
