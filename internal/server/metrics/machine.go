package metrics

import "github.com/prometheus/procfs"

// collectMachine reports what the kernel has counted. A system without /proc has none of these metrics.
func (s scrape) collectMachine() {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	if stat, err := system.Stat(); err == nil {
		cpu := stat.CPUTotal
		for mode, seconds := range map[string]float64{
			"user": cpu.User + cpu.Nice, "kernel": cpu.System, "interrupts": cpu.IRQ + cpu.SoftIRQ, "disk_wait": cpu.Iowait, "steal": cpu.Steal, "idle": cpu.Idle,
		} {
			s.addCounter("machine_cpu_seconds_total", "Time of all cores of the machine, by mode.", seconds, "mode", mode)
		}
	}
	if devices, err := system.NetDev(); err == nil {
		// A packet in a tunnel passes two devices.
		var busiest procfs.NetDevLine
		for _, device := range devices {
			if device.TxPackets > busiest.TxPackets {
				busiest = device
			}
		}
		s.addCounter("machine_sent_bytes_total", "Bytes sent by the machine's busiest network device.", float64(busiest.TxBytes))
		s.addCounter("machine_sent_packets_total", "Packets sent by the machine's busiest network device.", float64(busiest.TxPackets))
	}
	if process, err := system.Self(); err == nil {
		s.collectProcess(system, process)
	}
}

func (s scrape) collectProcess(system procfs.FS, process procfs.Proc) {
	if counts, err := process.IO(); err == nil {
		s.addCounter("disk_read_bytes_total", "Bytes that the process has read from storage devices.", float64(counts.ReadBytes))
		s.addCounter("disk_written_bytes_total", "Bytes that the process has written to storage devices.", float64(counts.WriteBytes))
	}
	threads, err := system.AllThreads(process.PID)
	if err != nil {
		return
	}
	var waitNanoseconds uint64
	for _, thread := range threads {
		if schedule, err := thread.Schedstat(); err == nil {
			waitNanoseconds += schedule.WaitingNanoseconds
		}
	}
	s.addCounter("run_queue_seconds_total", "Time that the process's threads have waited for a core.", float64(waitNanoseconds)/1e9)
}
