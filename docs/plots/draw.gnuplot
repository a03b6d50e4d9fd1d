# Draws the plot of performance.md. Run it from this directory.
set terminal svg size 820,360 font "sans-serif,13" background "white"
set output "latency-against-load.svg"
set datafile separator ","
set key bottom right
set grid
set logscale y
set xrange [0:3150]
set yrange [10:10000]
set xlabel "Apps, each posting 512 KiB a second (percentages are failed writes)"
set ylabel "Latency (ms); the timeout is 5,000"

data = "latency-against-load.csv"
format_failures(percent) = percent > 0 ? sprintf("%.1f%%", percent) : ""
set style line 1 linecolor "#c2410c" linewidth 2 pointtype 7 pointsize 0.7
set style line 2 linecolor "#1d4ed8" linewidth 2 pointtype 5 pointsize 0.7
plot data skip 1 index 0 using 2:4 with linespoints linestyle 1 dashtype 2 title "Separate connections, p99", \
     data skip 1 index 0 using 2:3 with linespoints linestyle 1 title "p50", \
     data skip 1 index 1 using 2:4 with linespoints linestyle 2 dashtype 2 title "Shared connections, p99", \
     data skip 1 index 1 using 2:3 with linespoints linestyle 2 title "p50", \
     data skip 1 index 0 using 2:4:(format_failures($5)) with labels offset 0,0.7 textcolor linestyle 1 notitle, \
     data skip 1 index 1 using 2:3:(format_failures($5)) with labels offset 0,-0.9 textcolor linestyle 2 notitle
