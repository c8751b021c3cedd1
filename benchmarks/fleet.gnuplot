# Draws fleet.png from the table.md of fleet.sh: a point for each run, and a line through the means.
set terminal pngcairo size 1200,760 font ",11"
set output "fleet.png"
set encoding utf8
set datafile separator "|"
set multiplot layout 2,3
set logscale x
set xrange [4:1250]
set xtics (5, 20, 50, 150, 300, 1000) nomirror
set yrange [0:*]
set offsets 0, 0, graph 0.15, 0
set xlabel "servers"
set grid linecolor "#dddddd" linetype 1
unset key

# The leading "|" makes field 1 empty.
array fields = [4, 5, 6, 8, 10, 16]
array titles = ["Idle server, % of a core", "Idle server, MiB", "Lookup at a fixed rate per server, CPU µs", \
    "Update at a fixed rate per server, CPU ms", "Lookup in a closed loop, CPU µs", "Import of a small zone, s"]
do for [index = 1:|fields|] {
    set title titles[index]
    plot "table.md" skip 2 using 2:fields[index] smooth unique with lines linewidth 2 linecolor "#0072b2", \
        "" skip 2 using 2:fields[index] with points pointtype 7 linecolor "#0072b2"
}
