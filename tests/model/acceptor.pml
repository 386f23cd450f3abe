/* An acceptor that does not lie: src/consensus/acceptor*.cc. Each option of its loop is one step.
 * The process is only a place in the sorted array, so it has no state between steps. */

/* Bid. */
#define MAY_NOTE(r) ((r) < RUNS && IS_ALIVE(r) && runs[r].phase == bidding && \
                     runs[r].incarnation > me.bid)

/* Prepare. A run counts one answer from each link, even if that acceptor has forgotten it. One that
 * has inherited the promise answers the run's next round, which the model takes for the same. */
#define MAY_PROMISE(r) ((r) < RUNS && IS_ALIVE(r) && runs[r].phase == preparing && \
                        runs[r].incarnation + (IN_TURN > 0) > me.promised && \
                        runs[r].incarnation >= me.bid && !ABSTAINS(place) && !HAS(me.answered, r))

/* Lead. It raises the promise too. The error lets a promise yield until its run has staged here. */
#ifdef PROMISE_YIELDS
#define MAY_FOLLOW(n) (proposed_by[n] && ((n) > me.promised || \
                       (n) < me.promised && !(me.chain & SEALED_BY(me.promised))))
#else
#define MAY_FOLLOW(n) (proposed_by[n] && (n) > me.promised)
#endif

/* Whether `e` follows an entry of this acceptor's chain, and is not in it yet. */
#define FITS(e) (chain_of[e] && WITHIN(BEFORE(e), me.chain) && !HAS(me.chain, e))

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
#define MAY_DROP(e) (HAS(me.locks & released, e) && IS_UNWANTED(e) && \
                     (RELEASES_LAST || me.promised > incarnation_of[e]) && \
                     WITHIN(me.locks & ~BEFORE(e), SEALED_BY(incarnation_of[e])))
#endif

/* It decides an entry by majority, or fetches it by a certificate, and drops any rival. A real
 * acceptor says Accepted of what it has decided, and never gives it up, as if it were locked on it.
 * Only progress depends on that, so the checks of safety leave it out. */
#define MAY_LEARN(e) (HAS(deliverable, e) && FITS(e))

/* An old disk is one from the moment at which it vouched for some entry, or from the start. */
#define MAY_ROLL_BACK_TO(e) (MAY_LOSE_DISK && HAS(me.accepted | committed, e) && (ROLLBACKS || (e) == 0))

inline end_chain_with(e) {
  me.chain = chain_of[e];
  me.locks = me.locks & BEFORE(e);
  me.inherited = me.inherited & me.locks
}

/* A run counts only promises that stood at one moment, so it asks for them all again. The error
 * keeps them, and the checks without IN_TURN do too, which gives an attacker more. */
inline withdraw_promises() {
  for (j : 1 .. newest_run) {
    if
    :: IN_TURN && HAS(me.answered, j) && runs[j].phase == preparing ->
#ifdef PROMISES_OUTLAST_THEIR_RUN
         runs[j].answers = runs[j].answers - me.dead  /* A liar is counted among the liars. */
#else
         runs[j].answers = 0;
         runs[j].tips = 0;
         for (i : 0 .. N - 1) { acceptor[i].answered = acceptor[i].answered & ~ONLY(j) }
#endif
    :: else
    fi
  }
}

inline begin_to_lie() {
  late_liars++;
  me.dead = true;
  withdraw_promises();
#ifdef STATEMENTS_OUTLAST_THEIR_RUN
  for (i : 0 .. N - 1) { acceptor[i].accepted = acceptor[i].accepted | acceptor[i].voided }
#endif
  me.chain = 0; me.locks = 0; me.inherited = 0; me.promised = 1;
  me.accepted = 0; me.disowned = 0; me.answered = 0
}

inline restore_disk(e) {
  withdraw_promises();
  me.standing = (IN_TURN -> SPOILT : SOUND);
  me.inherited = 0;
  me.complete_below = 0;
  me.bid = 0;
  me.promised = incarnation_of[e];
  me.chain = chain_of[e];
  me.locks = chain_of[e] & SEALED_BY(incarnation_of[e]) & ~ONLY(0)
}

#define COPY_DISK(to, from) to.promised = from.promised; to.chain = from.chain; to.locks = from.locks; \
                            to.inherited = from.inherited; to.complete_below = from.complete_below

inline promise(r) {
  me.promised = runs[r].incarnation;
  me.answered = me.answered | (me.forgetful || IN_TURN -> ONLY(r) : 0);
  runs[r].answers++;
  for (j : 0 .. sealed - 1) {
    runs[r].tips = runs[r].tips | (chain_of[j] == me.chain -> ONLY(j) : 0)
  }
}

mtype = { note, prepare, follow, stage, drop, learn, roll_back };
mtype = { take_promise, take_lock, end_poll, vouch, mark, back_up, put_back, turn, fall_back };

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
#if IN_TURN
       :: CHOOSE(choice, MAY_INHERIT_PROMISE); action = take_promise
       :: MAY_BE_OUTBID -> choice = runs[newest_run].incarnation; action = take_promise
       :: CHOOSE(choice, MAY_INHERIT); action = take_lock
       :: MAY_CATCH_UP -> action = end_poll
       :: CHOOSE(choice, MAY_VOUCH); action = vouch
       :: MAY_BEGIN_TO_LIE -> action = turn
       :: CHOOSE(choice, MAY_FALL_BACK); action = fall_back
       :: MAY_MARK -> action = mark
       :: MAY_BACK_UP -> action = back_up
       :: MAY_LOSE_DISK && me.backup.promised != 0 -> action = put_back
#endif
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
              me.inherited = me.inherited | (ABSTAINS(place) -> ONLY(choice) : 0);
              me.locks = me.locks | me.inherited | (VOUCHES_FOR(choice) -> ONLY(choice) : 0)
         :: action == drop ->
              printf("acceptor %d drops entry %d on a Release\n", name[place], choice);
              me.chain = BEFORE(choice);
              me.locks = me.locks & me.chain;
              me.inherited = me.inherited & me.chain
         :: action == learn ->
              printf("acceptor %d learns entry %d\n", name[place], choice);
              if
              :: !HAS(me.chain, choice) -> end_chain_with(choice)
              :: else
              fi;
              me.locks = me.locks | (PROGRESS -> ONLY(choice) : 0)
         :: action == roll_back ->
              printf("acceptor %d is rolled back to entry %d\n", name[place], choice);
              restore_disk(choice)
#if IN_TURN
         :: action == take_promise ->
              printf("acceptor %d takes over promise %d\n", name[place], choice);
              me.promised = choice
         :: action == take_lock ->
              printf("acceptor %d inherits entry %d\n", name[place], choice);
              inherit(choice)
         :: action == end_poll ->
              printf("acceptor %d has caught up\n", name[place]);
              catch_up()
         :: action == vouch ->
              printf("acceptor %d vouches for the inherited entry %d\n", name[place], choice);
              me.inherited = me.inherited & ~ONLY(choice)
         :: action == turn ->
              printf("acceptor %d begins to lie\n", name[place]);
              begin_to_lie()
         :: action == fall_back ->
              printf("acceptor %d restarts, and falls back on promise %d\n", name[place], choice);
              withdraw_promises();
              me.promised = choice;
              catch_up()
         :: action == mark ->
              printf("acceptor %d marks its disk as complete below %d\n", name[place], me.promised);
              me.complete_below = me.promised - 1
         :: action == back_up ->
              printf("acceptor %d is backed up\n", name[place]);
              COPY_DISK(me.backup, me)
         :: action == put_back ->
              printf("acceptor %d gets its backup\n", name[place]);
              me.standing = SPOILT;
              withdraw_promises();
              COPY_DISK(me, me.backup)
#endif
         fi;
         choice = 0;
         action = 0;
         settle()
       }
     }
  od
}
