# A `forked` controller handed out the state of its backup

**How it showed.** A controller and its neighbours came back from one backup. It said `forked`, but `get` gave the replaced routing table, and called a later key unpublished.

**Found by** two independent testers.

**Cause.** A controller that leads hears nothing of its own stream from the trees, so that source always counted as `ready`, and `get` goes by the source. For the same reason a controller
answered before its recovery was over, and while it was cut off and another process had taken its place.

**Fix.** The controller's own source is `ready` only once its recovery is over, and while a majority of its neighbours follow its history over links that have lately answered.

**Cost.** A controller with three dead or slow links says `catching-up`, and refuses `get` for its own keys too.

**Test.** `Zombie.IsFencedOffByItsReplacementsPromisesAlone` and `Zombie.DoesNotVouchForItsOwnStreamWhileItIsCutOff`.
