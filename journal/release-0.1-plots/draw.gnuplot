# Draws the plots of performance-release-0.1.md. Run it from this directory.
set terminal svg size 820,340 font "sans-serif,13" background "white"
set datafile separator ","
set key top left
set grid
set ylabel "Latency (ms)"

set output "latency-against-load.svg"
set xlabel "Offered 512 KiB blocks a second (timeout 5 s)"
set logscale y
plot "load.csv" using 1:3 skip 1 with linespoints linewidth 2 pointtype 7 title "p99", \
     "load.csv" using 1:2 skip 1 with linespoints linewidth 2 pointtype 7 title "p50"

set output "latency-through-failure.svg"
set xlabel "Seconds at nominal load"
unset logscale y
set yrange [0:*]
set style rectangle back fillcolor "#e8e8e8" fillstyle solid noborder
set object rectangle from 20, graph 0 to 40, graph 1
set object rectangle from 70, graph 0 to 90, graph 1
set label "33 killed" at 30, graph 0.05 center
set label "33 paused" at 80, graph 0.05 center
plot "failure.csv" using 1:3 skip 1 with lines linewidth 2 title "p99 of each second", \
     "failure.csv" using 1:2 skip 1 with lines linewidth 2 title "p50"
