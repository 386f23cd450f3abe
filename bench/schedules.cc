// A model of when nodes take their turns: the time from a certificate until the last node decides.
//   g++ -O2 -std=c++20 bench/schedules.cc -o schedules      (`toruscast` must be on the PATH)
//   schedules X Y Z HOP_US LATE_US SKEW_US FAULTS KIND:PERIOD_US[:STEP_US]...
// It follows the real trees from 40 sources. A turn begins late by an exponential LATE_US, and one
// in 200 by a millisecond more. Each clock is off by a normal SKEW_US. It has no queues or disks.
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <queue>
#include <random>
#include <string>
#include <tuple>
#include <vector>
using namespace std;
int side[3];
array<int, 3> at(int v) { return {v % side[0], v / side[0] % side[1], v / side[0] / side[1]}; }
int id(array<int, 3> c) { for (int a = 0; a < 3; ++a) c[a] = (c[a] + side[a]) % side[a]; return c[0] + side[0] * (c[1] + side[1] * c[2]); }
int next_to(int v, int p) { auto c = at(v); c[p / 2] += p % 2 ? -1 : 1; return id(c); }
int main(int argc, char** a) {
  for (int i = 0; i < 3; ++i) side[i] = atoi(a[1 + i]);
  const int N = side[0] * side[1] * side[2], faults = atoi(a[7]);
  const double hop = atof(a[4]), late = atof(a[5]), skew = atof(a[6]);
  FILE* f = popen(("toruscast trees --source 0 --json --shape " + string(a[1]) + "x" + a[2] + "x" + a[3] + " | sed 's/.*parents//; s/[^0-9]/ /g'").c_str(), "r");
  vector<array<int, 6>> out(N, {-1, -1, -1, -1, -1, -1});
  for (int v = 1, u; v < N; ++v) for (int t = 0; t < 6 && fscanf(f, "%d", &u); ++t) for (int p = 0; p < 6; ++p) if (next_to(u, p) == v) out[u][p] = t;
  for (int arg = 8; arg < argc; ++arg) {
    char name[20]; double P, step = 0; sscanf(a[arg], "%19[a-z]:%lf:%lf", name, &P, &step);
    const string kind = name; const bool two = kind == "sweeps";
    mt19937_64 rng(1); uniform_real_distribution<> U; normal_distribution<> G; vector<double> ms; double copies = 0, needless = 0;
    vector<int> sources(40); for (int& s : sources) s = rng() % N;
    for (int m = 0; m < (N > 1000 ? 200 : 3000); ++m) {
      vector<array<double, 2>> phase(N); auto o = at(sources[m % 40]); const double shift = U(rng) * P; const uint64_t salt = rng();
      for (int v = 0; v < N; ++v) {
        auto c = at(v); double d = 0; const double e = shift + G(rng) * skew;
        for (int i = 0; i < 3; ++i) {
          const int x = (c[i] + o[i]) % side[i];
          d += x * (kind == "alternate" ? P * (side[i] / 2) / side[i] : step);
        }
        if (kind == "free") d = U(rng) * P;
        phase[v] = {e + d, two ? e + P / 2 - d : e + d};
      }
      auto turn = [&](int v, int dir, double t) {  // the first at or after t
        for (double k = floor((t - phase[v][dir] - 1000 - 8 * late) / P);; ++k) {
          uint64_t h = salt + v * 0x9e3779b97f4a7c15 + int64_t(k) * 0xc2b2ae3d27d4eb4f + (two && dir) * 0x165667b19e3779f9;
          h = (h ^ h >> 30) * 0xbf58476d1ce4e5b9, h = (h ^ h >> 27) * 0x94d049bb133111eb, h ^= h >> 31;
          double when = phase[v][dir] + k * P - late * log((h >> 32) / 0x1p32 + 1e-12) + (uint32_t(h) % 200 == 0) * 1000;
          if (when >= t - 1e-6) return when;
        }
      };
      priority_queue<tuple<double, int, int>, vector<tuple<double, int, int>>, greater<>> events; vector<int> votes(N), sent(N); vector<double> decided(N, 1e18); double last = 0;
      for (int p = 0; p < 6; ++p) if (int v = next_to(0, p); !faults || (p != 0 && p != 2)) events.push({min(turn(v, 0, 0), turn(v, 1, 0)), v, out[0][p]}); else votes[v] = -99;
      while (!events.empty()) {
        auto [t, v, tree] = events.top(); events.pop();
        if (++votes[v] < 0) continue;
        if (votes[v] == 4) decided[v] = last = t;
        for (int p = 0; p < 6; ++p) {
          const bool heals = out[v][p] != tree;
          if (out[v][p] < 0 || sent[v] >> p & 1 || (heals && votes[v] < 4)) continue;
          sent[v] |= 1 << p, ++copies, needless += decided[next_to(v, p)] + hop <= t;
          events.push({turn(next_to(v, p), p % 2, turn(v, p % 2, t) + hop), next_to(v, p), out[v][p]});
        }
      }
      ms.push_back(last / 1000);
    }
    sort(ms.begin(), ms.end()); printf("%s %.1f/%.1f (%.0f%% needless)  ", a[arg], ms[ms.size() / 2], ms[ms.size() * 99 / 100], 100 * needless / copies);
  }
  puts("");
}
