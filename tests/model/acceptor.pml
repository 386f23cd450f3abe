/* An acceptor that does not lie: src/consensus/acceptor*.cc. Each option of its loop is one step.
 * The process is only a place in the sorted array, so it has no state between steps. */

#define me acceptor[place]

/* Bid. */
#define MAY_NOTE(r) ((r) < RUNS && IS_ALIVE(r) && runs[r].phase == bidding && \
                     runs[r].incarnation > me.bid)

/* Prepare. A run counts one answer from each link, even if that acceptor has forgotten it. */
#define MAY_PROMISE(r) ((r) < RUNS && IS_ALIVE(r) && runs[r].phase == preparing && \
                        runs[r].incarnation > me.promised && runs[r].incarnation >= me.bid && \
                        !HAS(me.answered, r))

/* Lead. It raises the promise too. The error lets a promise yield until its run has staged here. */
#ifdef PROMISE_YIELDS
#define MAY_FOLLOW(n) (proposed_by[n] && ((n) > me.promised || \
                       (n) < me.promised && !(me.chain & SEALED_BY(me.promised))))
#else
#define MAY_FOLLOW(n) (proposed_by[n] && (n) > me.promised && !SAYS_ANYTHING(place))
#endif

/* Whether `e` follows an entry of this acceptor's chain, and is not in it yet. */
#define FOLLOWS(e) (chain_of[e] && WITHIN(BEFORE(e), me.chain) && WITHIN(DECIDED(place), BEFORE(e)) && \
                    !SAYS_ANYTHING(place))
#define FITS(e) (FOLLOWS(e) && !HAS(me.chain, e))

/* Accept. An entry that is in the controller's log is proposed as well, to those that lack it. */
#ifdef LOGGED_ONLY_AS_COPIES
#define IS_PROPOSED(e) HAS(proposed_by[me.promised] & ~runs[newest_run].logged, e)
#else
#define IS_PROPOSED(e) HAS(proposed_by[me.promised], e)
#endif
#ifdef LOCK_NEEDS_NO_RELEASE
#define MAY_STAGE(e) (IS_PROPOSED(e) && FITS(e))
#else
#define MAY_STAGE(e) (IS_PROPOSED(e) && FITS(e) && WITHIN(me.locks, BEFORE(e)))
#endif
#ifdef VOUCH_FOR_OLD_ENTRIES
#define VOUCHES_FOR(e) true
#else
#define VOUCHES_FOR(e) (incarnation_of[e] == me.promised)
#endif

/* Release. One covers an entry and the later ones of its incarnation. An honest controller asks for
 * one only if it leads here, and its chain lacks the entry. */
#define IS_UNWANTED(e) (controller_lies || proposed_by[me.promised] && !HAS(proposed_by[me.promised], e))
#ifdef NO_RELEASE
#define MAY_DROP(e) false
#else
#define MAY_DROP(e) (HAS(me.locks & released & ~DECIDED(place), e) && IS_UNWANTED(e) && \
                     WITHIN(me.locks & ~BEFORE(e), SEALED_BY(incarnation_of[e])))
#endif

/* It decides an entry by majority, or fetches it by a certificate, and drops any rival. A real
 * acceptor says Accepted of what it has decided, and never gives it up, as if it were locked on it.
 * Only progress depends on that, so the checks of safety leave it out, except for an amnesiac. */
#define MAY_LEARN(e) (HAS(deliverable, e) && (SAYS_ANYTHING(place) -> BEARS_NONCE(place, e) : \
                      (IS_AMNESIAC(place) -> (e) > 0 && FOLLOWS(e) : FITS(e) && !LAGGING)))

/* An old disk is one from the moment at which it vouched for some entry, or from the start. */
#define MAY_ROLL_BACK_TO(e) (ROLLBACKS && me.forgetful && !calm && HAS(me.accepted | committed, e))

inline end_chain_with(e) {
  me.chain = chain_of[e];
  me.locks = me.locks & BEFORE(e)
}

inline restore_disk(e) {
  me.bid = 0;
  me.promised = incarnation_of[e];
  me.chain = chain_of[e];
  me.locks = chain_of[e] & SEALED_BY(incarnation_of[e]) & ~ONLY(0)
}

inline promise(r) {
  me.promised = runs[r].incarnation;
  me.answered = me.answered | (me.forgetful -> ONLY(r) : 0);
  runs[r].answers++;
  for (j : 0 .. sealed - 1) {
    runs[r].tips = runs[r].tips | (chain_of[j] == me.chain -> ONLY(j) : 0)
  }
}

mtype = { note, prepare, follow, stage, drop, learn, roll_back, wipe };

proctype acceptor_at(byte place) provided (!me.dead && !me.twin) {
  byte choice;
  mtype action;
end:
  do
  :: atomic {
       if
       :: CHOOSE(choice, MAY_NOTE); action = note
       :: CHOOSE(choice, MAY_PROMISE); action = prepare
       :: CHOOSE(choice, MAY_FOLLOW); action = follow
       :: CHOOSE(choice, MAY_STAGE); action = stage
       :: CHOOSE(choice, MAY_DROP); action = drop
       :: CHOOSE(choice, MAY_LEARN); action = learn
       :: CHOOSE(choice, MAY_ROLL_BACK_TO); action = roll_back
       :: me.forgetful && !calm && (IS_AMNESIAC(place) || AMNESIACS < AT_ONCE) -> action = wipe
       fi;
       d_step {
         if
         :: action == note ->
              printf("acceptor %d notes bid %d\n", name[place], runs[choice].incarnation);
              me.bid = runs[choice].incarnation
         :: action == prepare ->
              printf("acceptor %d promises %d to run %d\n", name[place], runs[choice].incarnation, choice);
              promise(choice)
         :: action == follow ->
              printf("acceptor %d follows incarnation %d\n", name[place], choice);
              me.promised = choice
         :: action == stage ->
              printf("acceptor %d stages entry %d (vouched: %d)\n", name[place], choice, VOUCHES_FOR(choice));
              end_chain_with(choice);
              me.locks = me.locks | (VOUCHES_FOR(choice) -> ONLY(choice) : 0)
         :: action == drop ->
              printf("acceptor %d drops entry %d on a Release\n", name[place], choice);
              me.chain = BEFORE(choice);
              me.locks = me.locks & me.chain
         :: action == learn ->
              printf("acceptor %d learns entry %d\n", name[place], choice);
              if
              :: !HAS(me.chain, choice) -> end_chain_with(choice)
              :: else
              fi;
              me.locks = me.locks | (PROGRESS -> ONLY(choice) : 0);
              decide_as_amnesiac(place, choice)
         :: action == roll_back ->
              printf("acceptor %d is rolled back to entry %d\n", name[place], choice);
              restore_disk(choice)
         :: action == wipe ->
              printf("acceptor %d loses its disk\n", name[place]);
              begin_amnesia(place);
              restore_disk(0)
         fi;
         choice = 0;
         action = 0;
         settle()
       }
     }
  od
}
