# Races in the tests

About one full run of the suite in three failed by chance, each time in another test.
