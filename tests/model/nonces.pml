/* How one acceptor, the holder, learns the nonces of another's runs: src/consensus/peer_poll.cc.
 * Every Poll that was ever made can be delivered at any time, and both restart.
 *
 * consensus.pml relies on this: once the holder has told a run that it lists that run's nonce, it
 * never again lists an earlier one. Runs and challenges are numbered in the order of their making. */

#define RUNS 3
#define CHALLENGES 7

byte peer = 1;                /* The other acceptor's present run. */
byte held;                    /* The run that the holder lists, or 0. */
byte challenge = 1;           /* The holder's. */
byte answered;                /* The latest run to which it has said that it lists it. */
byte echoed[RUNS + 1];        /* By run: the set of the challenges that its Polls echo. */
hidden byte freshness, progress;  /* These name the assertions. */

#ifdef ANY_POLL_IS_FRESH
#define IS_FRESH(r) ((r) <= peer)
#else
#define IS_FRESH(r) ((echoed[r] >> challenge) & 1)
#endif

inline hear(r) {
  held = r;
#ifndef CHALLENGE_IS_KEPT
  challenge++;
#endif
  answered = (r > answered -> r : answered);
  freshness = r >= answered;
  assert(freshness)
}

#define MAY_HEAR(r) (IS_FRESH(r) && held != (r) && challenge < CHALLENGES)

active proctype exchange() {
end:
  do
  :: d_step { peer < RUNS -> peer++ }
  :: d_step { challenge < 3 -> held = 0; challenge++ }  /* The holder restarts. */
  :: d_step { !((echoed[peer] >> challenge) & 1) -> echoed[peer] = echoed[peer] | 1 << challenge }
  :: d_step { MAY_HEAR(1) -> hear(1) }
  :: d_step { MAY_HEAR(2) -> hear(2) }
  :: d_step { MAY_HEAR(3) -> hear(3) }
  :: timeout ->
       /* No replay can keep it from listing the present run in the end. */
       progress = held == peer;
       assert(progress);
       break
  od
}
