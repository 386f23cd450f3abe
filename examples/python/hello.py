# python3 hello.py CONTROLLER_SOCKET ANY_NODES_SOCKET
import sys

import toruscast

with toruscast.Subscriber(sys.argv[2], topics=["launch"]) as subscriber:
    with toruscast.Publisher(sys.argv[1]) as publisher:
        publisher.publish("launch", "job-1", b"hello")
    delivery = subscriber.next()
    print(f"{delivery.source}:{delivery.seq} {delivery.data.decode()}")
