# usage: setback.py back | AHEAD
# back:  every clock, the follower's too, is a day slow for 8 s. The nodes' "right" time is this machine's plus a day, so that no real clock is set.
# AHEAD: the machines boot so many seconds ahead, are corrected, and are rewound throughout the date's catching up.
from lib import *
import sys
back=sys.argv[1]=='back'; right=86400*back; Cluster.offset=right; base=24000+10*(os.getpid()%9)
c=Cluster(3,2,3,base=base,serve=[os.path.dirname(BIN)+'/holdfast-lab','node']); H=c.d+'/h'
def clocks(s):
    c.offset=s
    for i in c.p: c.clock(i)
f=c.spawn('backup','--follow','--out',H,log='f'); acks=[]
def write(seconds):
    end=time.time()+seconds
    while time.time()<end: b=time.time(); insist(c,'SET','n',len(acks)+1); acks.append((b+right,time.time()+right)); time.sleep(.02)
write(12); asked=[acks[-200][1],acks[-30][1]]
if back: clocks(0); write(8)
else:
    for i in range(3): c.kill(i); shutil.rmtree(f'{c.d}/seal{i}'); os.remove(f'{c.d}/n{i}/STEADY')
    c.offset=float(sys.argv[1])
    for i in range(3): c.start(i)
    c.ready(); write(4)
clocks(right); t=time.time()+right; write(8 if back else 42); time.sleep(3); asked+=[t+x for x in ([.3,4] if back else [.2,.7,1.3,2,3,9,15,22,27,29,31,33,35,39])]
print(c.run('verify','--from',H)[1].splitlines()[-1])
for i,T in enumerate(asked):
    T=round(T,3); rc,o=c.run('rewind','--from',H,'--to',iso(T),'--out',f'{c.d}/r{i}')
    if rc: print(round(T-t,1),o.splitlines()[-1]); continue
    u=re.search(r'more than (\S+) after',o)[1]; s=sum(float(n)*{'h':3600,'m':60,'s':1,'ms':.001}[x] for n,x in re.findall(r'([\d.]+)(ms|h|m|s)',u))
    r=Cluster(1,1,1,base=base+5,first=('restore','--from',f'{c.d}/r{i}')); got=int(insist(r,'GET','n')); r.close()
    least,most=sum(e<T-.001 for b,e in acks),sum(b<T+s+.001 for b,e in acks)
    print(f'{T-t:.1f} s from the correction: want {least}, got {got}, uncertainty {u}','' if least<=got<=most else 'WRONG')
