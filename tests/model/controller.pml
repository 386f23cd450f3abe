/* An honest controller: src/consensus/recovery.cc, proposer.cc and replicator.cc. */

inline seal(parent, sealer) {
  index_of[sealed] = index_of[parent] + 1;
  incarnation_of[sealed] = sealer;
  chain_of[sealed] = chain_of[parent] | ONLY(sealed);
  messages_of[sealed] = messages_of[parent] | ONLY(sealed);
  for (k : sealer .. 7) { sealed_up_to[k] = sealed_up_to[k] | ONLY(sealed) }
  printf("entry %d is sealed by incarnation %d, after entry %d\n", sealed, sealer, parent);
  sealed++
}

inline propose_next(r) {
  seal(runs[r].last, runs[r].incarnation);
  runs[r].last = sealed - 1;
  proposed_by[runs[r].incarnation] = proposed_by[runs[r].incarnation] | chain_of[sealed - 1]
}

/* With an old disk and a bad clock a start may pick any number, and with BIDS it does. Otherwise the
 * runs start in the order of their numbers. That loses nothing if they overlap, since they can then
 * act in any order. If they do not, the bids see to it that a run with a lower number gets nowhere. */
#define PREVIOUS (REVOCATION && newest_run == 0 -> INCARNATIONS : runs[newest_run].incarnation)
#ifdef BIDS
#define IS_NEXT_NUMBER(n) ((n) >= 2 && (n) <= RESTARTS + 1)
#else
#define IS_NEXT_NUMBER(n) ((n) == PREVIOUS + 1 || (n) == PREVIOUS && OVERLAP && newest_run > 0)
#endif
#define MAY_START_AS(n) (newest_run < RESTARTS - POWER_CUT && !controller_lies && !calm && IS_NEXT_NUMBER(n))

#if defined(BIDS) && !defined(PREPARE_WITHOUT_BID)
#define FIRST_PHASE bidding
#else
#define FIRST_PHASE preparing
#endif

inline start(number) {
  if
  :: !OVERLAP ->
       proposed_by[runs[newest_run].incarnation] = 0;
       runs[newest_run].answers = 0;
       runs[newest_run].tips = 0;
       runs[newest_run].logged = 0
  :: else
  fi;
  newest_run++;
  runs[newest_run].phase = FIRST_PHASE;
  runs[newest_run].incarnation = number;
  printf("run %d starts as incarnation %d\n", newest_run, number)
}

/* A forgetful acceptor may have noted the bid, and lost it since. */
#define HAS_NOTED(a) ((a) < N && (acceptor[a].bid >= runs[newest_run].incarnation || acceptor[a].forgetful))
#define BID_IS_KNOWN (runs[newest_run].phase == bidding && LIARS + HAS_NOTED(0) + HAS_NOTED(1) + \
                      HAS_NOTED(2) + HAS_NOTED(3) + HAS_NOTED(4) + HAS_NOTED(5) >= MAJORITY)

/* Answers from acceptors that forgot count like any others. The real controller asks for more. */
#define MAY_ADOPT(r) ((r) < RUNS && IS_ALIVE(r) && runs[r].phase == preparing && \
                      runs[r].answers + ACTIVE_LIARS >= ANSWERS)

/* Its log, old or new or fetched by majority, ends at any entry that it could ever have logged. */
#define MAY_BE_LOGGED(e) HAS(committed | delivered, e)

/* The liars name any chain that was ever signed. Only the best of theirs can matter. */
#define MAY_BE_OFFERED(e) ((e) == 0 || LIARS + late_liars > 0 && (e) < sealed)

#ifdef LONGEST_CHAIN_WINS
#define RANK(e) (index_of[e] * 8 + incarnation_of[e])
#else
#define RANK(e) (incarnation_of[e] * 8 + index_of[e])
#endif

#ifdef ADOPT_PAST_FENCE
#define IS_ADOPTABLE(e) HAS(chain_of[e], fence)
#else
#define IS_ADOPTABLE(e) (HAS(chain_of[e], fence) && !(chain_of[e] & revoked))
#endif

/* Takes the best chain that continues its own log, and seals the closing entry on top. */
inline adopt(r, log, offer) {
  best = log;
  for (j : 1 .. sealed - 1) {
    if
    :: (HAS(runs[r].tips, j) || j == offer) && HAS(chain_of[j], log) && IS_ADOPTABLE(j) &&
       (RANK(j) > RANK(best) || !IS_ADOPTABLE(best)) -> best = j
    :: else
    fi
  }
  printf("run %d has logged entry %d, is offered %d, and adopts %d\n", r, log, offer, best);
  runs[r].answers = 0;
  runs[r].tips = 0;
  if
  :: incarnation_of[best] >= runs[r].incarnation -> runs[r].phase = outbid
  :: else ->
       progress = HAS(chain_of[best], fence);  /* Or it would wait for the fence for ever. */
       assert(progress);
#ifdef BIDS
       /* A start that died has left no sound acceptor with a promise that shuts this run out. */
       for (i : 0 .. N - 1) {
         inclusion = acceptor[i].forgetful || acceptor[i].promised <= runs[r].incarnation;
         assert(inclusion)
       }
#endif
       runs[r].phase = leading;
#ifdef LOGGED_ONLY_AS_COPIES
       runs[r].logged = chain_of[log];
#endif
#ifdef SIGN_TAIL_AGAIN
       runs[r].last = log;
       for (j : 1 .. best) {
         if
         :: HAS(chain_of[best] & ~chain_of[log], j) ->
              propose_next(r);
              messages_of[sealed - 1] = messages_of[j]
         :: else
         fi
       }
       if
       :: best == log -> propose_next(r)
       :: else
       fi
#else
       runs[r].last = best;
       propose_next(r)
#endif
  fi
}

/* It takes publishes once its closing entry has been delivered. */
#define MAY_PUBLISH(r) ((r) > 0 && (r) < RUNS && IS_ALIVE(r) && runs[r].phase == leading && \
                        runs[r].publishes < PUBLISHES && !calm && (delivered & SEALED_BY(runs[r].incarnation)))

mtype = { begin, ask, lead, publish };

proctype controller() {
  byte choice, log, offer;
  mtype action;
end:
  do
  :: atomic {
       if
       :: CHOOSE(choice, MAY_START_AS); action = begin
       :: BID_IS_KNOWN -> action = ask
       :: CHOOSE(choice, MAY_ADOPT); CHOOSE(log, MAY_BE_LOGGED); CHOOSE(offer, MAY_BE_OFFERED); action = lead
       :: CHOOSE(choice, MAY_PUBLISH); action = publish
       fi;
       d_step {
         if
         :: action == begin -> start(choice)
         :: action == ask -> runs[newest_run].phase = preparing
         :: action == lead -> adopt(choice, log, offer)
         :: action == publish -> runs[choice].publishes++; propose_next(choice)
         fi;
         choice = 0;
         log = 0;
         offer = 0;
         action = 0;
         settle()
       }
     }
  od
}
