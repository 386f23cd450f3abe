"""A scheduler's jobs. Each waits for a value, and is sent through two controllers with one id."""

import random
from dataclasses import dataclass, field

import toruscast
from applier import digest
from cluster import NotYet, complaint, eventually
from harness import PATIENCE_S, json_lines
from model import JOBS, Message, Topic


@dataclass
class Job:
    topic: Topic
    row: Message
    # The digests of that value and of its key's newer ones. A deletion has None.
    newer: set
    ran_on: list = field(default_factory=list)


def send_job(world, controller, job, name, data):
    def attempt():
        done = world.node_of(controller).try_command(
            "publish", "--topic", JOBS, "--key", name, "--id", name, "--to", ",".join(world.appliers), "--json",
            "--after", f"{job.row.source}:{job.row.seq}", "--timeout", PATIENCE_S // 2, input=data)
        assert b"refused:" not in done.stderr, complaint(done)
        if done.returncode != 0:
            raise NotYet(complaint(done))
        return json_lines(done.stdout)[0]["seq"]

    seq = eventually(attempt)
    world.model.acknowledge(controller, seq, JOBS, [(name, data)])
    return seq


def launch(world, seed):
    """This follows every step. It has a generator of its own, so that a seed's steps do not depend on it."""
    generator = random.Random(f"{seed} job {world.model.step}")
    rows = [(topic, row) for topic in world.model.topics.values() for row in topic.in_force().values()]
    if not rows:
        return
    topic, row = max(rows, key=lambda each: (each[1].step, generator.random()))
    name, data = f"key of job {world.model.step}", generator.randbytes(generator.choice([100, 100_000]))
    job = world.jobs[name] = Job(topic, row, {digest(row.data)})
    controllers = generator.sample(world.model.active(), min(2, len(world.model.active())))
    seqs = [send_job(world, controller, job, name, data) for controller in controllers]
    if len(world.running_appliers()) < len(world.appliers):
        return
    for controller, seq in zip(controllers, seqs):
        with toruscast.ResultFollower(world.node_of(controller).socket, after=seq - 1, topics=JOBS,
                                      timeout=PATIENCE_S) as follower:
            results = follower.next(2 * PATIENCE_S)
        assert results and results.seq == seq and results.all_succeeded, f"{name}, after {row}, has {results}"


def note_change(world, topic, key, data):
    for job in world.jobs.values():
        if (job.topic.name, job.row.key) == (topic, key):
            job.newer.add(None if data is None else digest(data))


def judge_job(world, applier, run):
    job, what = world.jobs[run.key], f"`apply` on {applier.host} runs {run.key}"
    assert applier.host not in job.ran_on, f"{what} twice"
    job.ran_on.append(applier.host)
    if not applier.takes(job.row.key):
        return
    name = job.topic.name, job.row.key
    assert None in job.newer or any((*name, each) in applier.ever_handed for each in job.newer), \
        f"{what} before it has handed over {job.row} or a newer value"
