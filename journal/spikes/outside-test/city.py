# Puts back a city whose keys differ only slightly, as limited users, from a bucket.
from lib import *
import lib,glob
c=Cluster(3,3,3,base=26000,users=user('default','rights=["read","write","scan","operate","backup"]')+user('t','acl="~{x}a* +@all"')+user('own','acl="~*{x}* +@all"')+user('cap','rights=["read","write","scan"]\nrate=20')); a=c.conn(); w=weed(c,26500)
H='s3://backups/h'; f=c.spawn('backup','--follow','--out',H,log='f')
while c.run('verify','--from',H)[0]: time.sleep(1)
def do(t):
    for x in t.split(';'):
        r=a(*x.split()); assert not isinstance(r,Err),(x,r)
do('SET {x}ttl v PX 200000;SET {x}ttl2 v;SET {x}ttl3 v PX 200000;HSET {x}h f v g w;HPEXPIRE {x}h 200000 FIELDS 1 f;HSET {x}h2 f v;HSET {x}ord a 1 b 2;ZADD {x}z 0 m inf n;SET {x}short v PX 6000;SET {x}empty0 v;HSET {x}h3 f v g w;HPEXPIRE {x}h3 6000 FIELDS 1 f'); t0=time.time()
for s in 'abcdef': do(f'XADD {{x}}s{s} 1-1 f v;XADD {{x}}s{s} 2-1 f v;XGROUP CREATE {{x}}s{s} g 0;XREADGROUP GROUP g c COUNT 1 STREAMS {{x}}s{s} >')
do('XGROUP CREATE {x}sempty g $ MKSTREAM')
for i in range(12): a('RPUSH','{x}big',os.urandom(900000)); a('HSET','{x}bigh',i,os.urandom(900000))
def state():
    o={}
    for k in a('KEYS','*{x}*'):
        t=a('TYPE',k); v={'string':lambda:a('GET',k),'hash':lambda:a('HLEN',k) if 'big' in k else [a('HGETALL',k),[x>0 for x in a('HPTTL',k,'FIELDS',1,'f')]],'zset':lambda:a('ZRANGE',k,0,-1,'WITHSCORES'),'list':lambda:a('LLEN',k),
         'stream':lambda:[a('XINFO','STREAM',k),a('XINFO','GROUPS',k),[[p[0],p[1],p[3]] for p in a('XPENDING',k,'g','-','+',9)]]}[t]()
        o[k]=(v,a('PTTL',k)>0)
    return o
time.sleep(1); T=time.time(); time.sleep(7); want=state()
do('PEXPIRE {x}ttl 900000;PEXPIRE {x}ttl2 900000;PERSIST {x}ttl3;HPERSIST {x}h FIELDS 1 f;HPEXPIRE {x}h2 900000 FIELDS 1 f;HDEL {x}ord a;HSET {x}ord a 1;XACK {x}sa g 1-1;XGROUP SETID {x}sb g $;XADD {x}sc 3-1 f v;XDEL {x}sc 3-1;XCLAIM {x}sd g other 0 1-1;XGROUP CREATECONSUMER {x}se g new;XCLAIM {x}sf g c 0 1-1;DEL {x}sempty;SET {x}short again;LPOP {x}big;HDEL {x}bigh 3;SET {x}astray 1;SET {x}stray 1;HSET {x}h3 f back')
print(c.run('rewind','--from',H,'--to',iso(T),'--out','s3://backups/r')[1][-150:])
def rt(u,*x): r=c.run('restore-tags','x','--from','s3://backups/r','--to','127.0.0.1:26000','--to-password-file',c.d+'/pw','--to-user',u,*x); print(u,x,r[0],r[1][-900:])
rt('t'); rt('t','--apply'); rt('own','--apply'); rt('cap','--apply'); got=state()
for k in sorted({*want,*got}):
    if want.get(k)!=got.get(k): print('DIFFERS',k,want.get(k),got.get(k))
print('ttl error ms',[int(a('PTTL',k)-(200-(time.time()-t0))*1000) for k in ['{x}ttl','{x}ttl3']],a('HPTTL','{x}h','FIELDS',1,'f')[0]-(200-(time.time()-t0))*1000)
print('places')
for x in [('rewind','--from',H,'--to','latest','--out',H),('rewind','--from',H,'--to','latest','--out',H+'/copies'),('rewind','--from',H,'--to','latest','--out',H+'/log/r'),('rewind','--from',H,'--to','latest','--out',H+'/r'),('backup','--out',H+'2'),('backup','--resume','--out',H),('backup','--resume','--out',H+'/copies'),('backup','--follow','--retention','0s','--out',H+'3'),('backup','--follow','--retention=-1h','--out',H+'3'),('verify','--from',H),('verify','--from',H+'/')]:
    try: r=c.run(*x,t=20); print('  ',x[0],x[-3:],r[0],r[1][-230:].split('\n')[-1])
    except subprocess.TimeoutExpired: print(x,'runs on')
time.sleep(3); print('follower',f.poll(),open(c.d+'/f.log').read()[-300:]); print(c.run('verify','--from',H)); f.terminate(); f.wait(); f=c.spawn('backup','--follow','--out',H,log='f'); time.sleep(4); print('restarted',f.poll(),open(c.d+'/f.log').read()[-300:])
print('rivals'); ps=[c.spawn('rewind','--from',H,'--to',iso(T+i),'--out','s3://backups/same',log='rv') for i in range(4)]; print([p.wait() for p in ps],c.run('verify','--from','s3://backups/same'))
