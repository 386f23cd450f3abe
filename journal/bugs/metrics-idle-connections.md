# Two idle connections, from anybody, silenced the metrics endpoint

**How it showed.** Beside two connections that sent nothing, a scrape got no answer in 10 s.

**Found by** an independent tester.

**Cause.** The library's HTTP server gives each connection a thread, and had two.

**Fix.** More threads and a shorter timeout would only raise the number of connections that it takes. So `cli/page_server` replaces that server. It has one thread and never waits for a
caller. It keeps 256 connections, and the oldest makes way for a new one.

**Cost.** About a hundred lines of our own. The page is no longer compressed, and each scrape takes a new connection.

**Test.** `test_no_crowd_of_idle_connections_keeps_a_scrape_out` in `tests/cluster/test_monitoring.py`.
