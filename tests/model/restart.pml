/* The two checks of src/consensus/restart_check.cc, for a controller that has come back from a backup
 * with all its neighbours, so that consensus.pml protects nothing.
 *
 * After the backup, an earlier run has sealed its closing entry and then a message. Those may reach
 * any sentinel at any time, also after the new run has started. The new run adopts the backup's
 * chain. Sentinels that lie or are rolled back say whatever helps, so they count in every quorum.
 * The others are alike, so it is enough to count how many hold each chain.
 *
 * Left out: the neighbours, holes, clocks, and more than one fork. */

#define SENTINELS 16
#define QUORUM 11
#ifndef FAULTY
#define FAULTY 5
#endif

/* The chains. */
#define BACKUP 0
#define OLD_CLOSING 1
#define OLD_MESSAGE 2
#ifdef NO_NONCE
#define NEW_CLOSING OLD_CLOSING
#else
#define NEW_CLOSING 3
#endif

/* The phases of the new run. */
#define OFF 0
#define ADOPTING 1
#define CLOSING 2
#define PUBLISHING 3

byte phase = OFF;
byte unheard[4], heard[4];  /* By chain: those that have not been counted in this phase, and the others. */
bit settled_before_start;
hidden byte chain, catching_up, agreement;  /* The last two name the assertions. */

#define IS_QUORUM(sound) ((sound) + FAULTY >= QUORUM)
#define HEARD (heard[0] + heard[1] + heard[2] + heard[3])
#define MESSAGE_IS_SETTLED IS_QUORUM(unheard[OLD_MESSAGE] + heard[OLD_MESSAGE])

#ifdef OLD_STATEMENTS_COUNT
#define FITS(c) true
#else
#define FITS(c) ((c) == BACKUP)
#endif
#ifdef INDEXES_ONLY
#define HAS_CLOSING(c) ((c) != BACKUP)
#else
#define HAS_CLOSING(c) ((c) == NEW_CLOSING)
#endif
#define COUNTS(c) (unheard[c] > 0 && (phase == ADOPTING && FITS(c) || phase == CLOSING && HAS_CLOSING(c)))

#ifdef NO_FIRST_CHECK
#define MAY_ADOPT true
#else
#define MAY_ADOPT IS_QUORUM(HEARD)
#endif
#ifdef NO_SECOND_CHECK
#define MAY_PUBLISH true
#else
#define MAY_PUBLISH IS_QUORUM(HEARD)
#endif

inline enter(next) {
  phase = next;
  for (chain : 0 .. 3) {
    unheard[chain] = unheard[chain] + heard[chain];
    heard[chain] = 0
  }
}

#define LOG(of, from, to) d_step { of[from] > 0 -> of[from]--; of[to]++ }
#define HEAR(c) d_step { COUNTS(c) -> unheard[c]--; heard[c]++ }

active proctype restart() {
  unheard[BACKUP] = SENTINELS - FAULTY;
end:
  do
  :: LOG(unheard, BACKUP, OLD_CLOSING)
  :: LOG(heard, BACKUP, OLD_CLOSING)
  :: LOG(unheard, OLD_CLOSING, OLD_MESSAGE)
  :: LOG(heard, OLD_CLOSING, OLD_MESSAGE)
  :: d_step { phase >= CLOSING && unheard[BACKUP] > 0 -> unheard[BACKUP]--; unheard[NEW_CLOSING]++ }
  :: HEAR(0)
  :: HEAR(1)
  :: HEAR(2)
  :: HEAR(3)
  :: d_step { phase == OFF -> settled_before_start = MESSAGE_IS_SETTLED; phase = ADOPTING }
  :: d_step {
       phase == ADOPTING && MAY_ADOPT ->
       /* It seals no rival of what had settled, and so can still catch up. */
       catching_up = !settled_before_start;
       assert(catching_up);
       enter(CLOSING);
       skip
     }
  :: d_step { phase == CLOSING && MAY_PUBLISH -> enter(PUBLISHING); skip }
  :: d_step {
       phase == PUBLISHING && MESSAGE_IS_SETTLED ->
       /* It would give out that message's seq again. */
       agreement = false;
       assert(agreement)
     }
  od
}
