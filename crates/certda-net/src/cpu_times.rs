//! How busy the CPUs are that this process may run on.

/// Cumulative times of all those CPUs, in any unit. They include other processes.
///
/// Time that a hypervisor has stolen is in neither. It delays a process that has idle CPUs, too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CpuTimes {
    pub busy: u64,
    pub idle: u64,
}

impl CpuTimes {
    /// The busy share of the time since `earlier`, from 0 to 1.
    pub fn compute_utilization(self, earlier: Self) -> f64 {
        let busy = self.busy.saturating_sub(earlier.busy);
        let idle = self.idle.saturating_sub(earlier.idle);
        busy as f64 / (busy + idle).max(1) as f64
    }
}

/// Zero without `/proc`.
pub(crate) fn read_cpu_times() -> CpuTimes {
    #[cfg(target_os = "linux")]
    if let Ok(allowed) = rustix::thread::sched_getaffinity(None)
        && let Ok(text) = std::fs::read_to_string("/proc/stat")
    {
        let is_allowed = |cpu| cpu < rustix::thread::CpuSet::MAX_CPU && allowed.is_set(cpu);
        return parse_cpu_times(&text, is_allowed);
    }
    CpuTimes::default()
}

#[cfg(target_os = "linux")]
fn parse_cpu_times(text: &str, is_allowed: impl Fn(usize) -> bool) -> CpuTimes {
    /// The later fields are `steal`, and the time of guests, which the first ones include.
    const FIELD_COUNT: usize = 7;
    /// `idle` and `iowait`.
    const IDLE_FIELDS: [usize; 2] = [3, 4];
    let mut times = CpuTimes::default();
    let lines = (text.lines()).map_while(|line| line.strip_prefix("cpu")?.split_once(' '));
    for (_, fields) in lines.filter(|(cpu, _)| cpu.parse().is_ok_and(&is_allowed)) {
        for (index, field) in fields.split(' ').take(FIELD_COUNT).enumerate() {
            let sum = match IDLE_FIELDS.contains(&index) {
                true => &mut times.idle,
                false => &mut times.busy,
            };
            *sum += field.parse().unwrap_or(0);
        }
    }
    times
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn only_the_allowed_cpus_count() {
        let text = "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 9 9 9 9 9 9 9 9 9 9\n\
                    cpu1 1 2 3 70 5 6 13 0 9 9\nintr 9 9\n";
        let times = parse_cpu_times(text, |cpu| cpu == 1);
        assert_eq!(times, CpuTimes { busy: 25, idle: 75 });
        assert_eq!(times.compute_utilization(CpuTimes::default()), 0.25);
        assert_eq!(times.compute_utilization(times), 0.0);
    }

    #[test]
    fn stolen_time_is_neither_busy_nor_idle() {
        let times = parse_cpu_times("cpu0 30 0 0 30 0 0 0 40 0 0\n", |_| true);
        assert_eq!(times, CpuTimes { busy: 30, idle: 30 });
    }
}
