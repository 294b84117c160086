# The machines boot with their clocks ahead, and are corrected 15 s later. The history has the default retention.
# usage: clocks.py SECONDS_AHEAD [restart|step]
from lib import *
import sys
ahead=float(sys.argv[1]); base=24000+10*(os.getpid()%9)
c=Cluster(3,2,3,base=base,serve=[os.environ.get('HOLDFAST_LAB',os.path.dirname(BIN)+'/holdfast-lab'),'node']); H=c.d+'/h'
def clocks(s):
    c.offset=s
    for i in c.p: c.clock(i)
f=c.spawn('backup','--follow','--out',H,log='f'); n=0; acks=[]
def write(seconds):
    global n
    for _ in range(int(seconds*10)): n+=1; insist(c,'SET','n',n); acks.append((time.time(),n)); time.sleep(.1)
write(12); early=acks[70]
if 'restart' in sys.argv: # so that each group is copied again, as it is daily
    for i in range(180): insist(c,'SET','big%d'%(i%8),os.urandom(1<<20))
    write(10)
print('before:',c.run('verify','--from',H)[1].splitlines()[-1])
if 'step' in sys.argv: clocks(ahead); time.sleep(3); print(c.run('accept-clocks'))
else:
    for i in range(3): c.kill(i); shutil.rmtree(f'{c.d}/seal{i}'); os.remove(f'{c.d}/n{i}/STEADY') # a new boot ID voids that file
    c.offset=ahead
    for i in range(3): c.start(i)
    c.ready()
write(7); print(c.run('doctor')[1][:300])
if 'restart' in sys.argv: f.terminate(); f.wait(); f=c.spawn('backup','--follow','--out',H,log='f') # in place of waiting a minute for it to prune
write(10); clocks(0); print('the clocks are right from',iso(time.time())); write(12); late=acks[-40]; time.sleep(2)
print('after:',c.run('verify','--from',H)[1].splitlines()[-1])
for i,(at,want) in enumerate([early,late]):
    rc,o=c.run('rewind','--from',H,'--to',iso(at+.05),'--out',f'{c.d}/r{i}'); print(o.splitlines()[-1])
    if rc==0: r=Cluster(1,1,1,base=base+5,first=('restore','--from',f'{c.d}/r{i}')); got=int(insist(r,'GET','n')); r.close(); print('  want',want,'got',got,'WRONG' if got<want else '')
